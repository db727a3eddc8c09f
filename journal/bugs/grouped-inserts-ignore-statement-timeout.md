# A group of pipelined writes outlasts `statement_timeout`

**Found by:** an independent model run that tested commits, replication and recovery under faults.

**How it showed:** With a timeout of 100 ms and unreachable workers, six pipelined `INSERT`s failed after about 4 s.
Three, which form no group, failed after 0.3 s.

**Cause:** By reading: `run_members` awaits the undo of a canceled group, and that rollback cannot be canceled.

**Fix:** No group forms under a `statement_timeout` ([group-shares-statement-timeout](group-shares-statement-timeout.md)).

**Test:** `test_grouped_inserts_ignore_statement_timeout` in tests/integration/protocol/test_pipeline_timeout.py.
