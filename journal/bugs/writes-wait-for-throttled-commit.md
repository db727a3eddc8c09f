# Writes waited for seconds for an acknowledged commit (K51)

**Found by:** a model run that measured [moves](../move-cost.md).

**Symptom:** In `shard_move.py --scenarios hot-shard --clients 128`, single updates took 6.4 s around the first move, and ended together. On a busy
machine, three of five runs with 400 to 800 MB had such updates, of up to 10 s. `pg_stat_activity` showed them waiting for a transaction before the move had started.

**Cause:** Not the move, but the load before it. A large transaction is acknowledged first, and then applies its chunks and releases its locks in
steps. Those steps were long tasks, which get as little as 3% of an event loop beside short requests, even while such requests waited for them.

**Fix:** The steps are not throttled while a request waits for the transaction or for one of its locks.

**Cost:** Other short requests then share the loop with those steps. That was not measured.

**Tests:** `LargeCommit.IsNotThrottledWhileAStatementWaitsForIt`.
