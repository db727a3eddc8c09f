# A partly fetched read does not resume after CREATE INDEX (open)

**Found by:** an independent model run that tested availability.

**Symptom:** A cursor has fetched 10 of 120,000 rows, another session creates an index on the table, and a worker fails. `FETCH ALL` gives 40001,
against REP-18. No row is wrong. Without the index, the [read continues](failover-fails-partly-fetched-portal.md).

**Cause:** Not confirmed. `RequestStream::continue_read` sends the relation version of the original request, which is probably rejected as stale.

**Fix:** None was attempted.

**Tests:** `test_resumed_read_fails_after_ddl` is an expected failure.
