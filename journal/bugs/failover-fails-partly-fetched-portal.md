# A partly fetched read fails at its first failover (open)

Found by an independent model run that tested the core.

**Symptom.** A portal or cursor that has received a part of a worker's rows gives 40001 after that worker fails, although REP-18 says that a read is sent again. No row is wrong.

**Cause.** `RequestStream::can_resend` refuses a call that has delivered a batch, because a second run would repeat its rows.

**Fix.** None yet. Two designs were examined and not implemented. Skipping the delivered bytes is wrong, because one call covers all shards of a worker loop, and those get different primaries. Running the statement again and skipping rows is wrong, because the order of the workers' batches varies. A fix needs a resume position per shard in each response, from every operator that workers run.

**Tests.** `test_failover_fails_partly_fetched_portal` in tests/reproductions/concurrency/test_portals.py, an expected failure.
