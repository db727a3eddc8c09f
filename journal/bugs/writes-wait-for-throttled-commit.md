# Writes waited for seconds for an acknowledged commit (K51)

**Found by:** a model run that measured [moves](../move-cost.md).

**Symptom:** In `shard_move.py --scenarios hot-shard --clients 128`, single updates took 6.4 s around the first move, and ended together. On a busy
machine, three of five runs with 400 to 800 MB had such updates, of up to 10 s. `pg_stat_activity` showed them waiting for a transaction before the move had started.

**Cause:** Not the move, but the load before it. A large transaction is acknowledged first, and then applies its chunks and releases its locks in
steps. Those steps were long tasks, which get as little as 3% of an event loop beside short requests, even while such requests waited for them.

**Fix:** The steps are not throttled while a request waits for the transaction or for one of its locks. In three pairs of runs
after a load of 365 MB, without any move and at a load average above 100, the slowest update fell from 6.6, 6.2 and 3.3 s to 2.1, 0.9 and 0.7 s.

**Cost:** Other short requests then share the loop with those steps. After loads of 730 MB on that machine, writes to the shard took up to 1.3 to 1.7 s
in three of three runs, inserts included. Before the fix, inserts were that slow in one of four. The cause was not determined.

**Tests:** `LargeCommit.IsNotThrottledWhileAStatementWaitsForIt`.
