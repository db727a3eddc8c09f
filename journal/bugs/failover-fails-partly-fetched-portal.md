# A partly fetched read failed at its first failover

**Found by:** an independent model run that tested the core.

**Symptom:** A portal or cursor that had received a part of a worker's rows gave 40001 after that worker failed, although REP-18 says that a read is sent again. No row was wrong.

**Cause:** `RequestStream::can_resend` refused a call that had delivered a batch, because a second run would repeat its rows.

**Fix:** The coordinator keeps the size and a 128-bit hash of the rows that each call has delivered, and its snapshot. After a failure it reads that
call's shards again in order, on their new primaries, and skips as many bytes. If their hash is equal, the client gets exactly the result of the second run.
This needs no resume position in any operator. Running the whole statement again would not work, because the order of the workers' batches varies.

**Cost:** A result of several batches is hashed. The delivered rows are read twice after a failure.

**Limit:** If the second run starts with other rows, the read still gives 40001. That needs an operator that mixes the rows of a worker's shards, such
as a sort, a result of several batches, and different new primaries.

**Tests:** `test_failover_fails_partly_fetched_portal`, `ResumedRead.*` and `DeliveredRows.*`.
