# A snapshot had the commit of a routine that was still running

**Found by:** an independent review of the timestamp quorum, before its release.

**How it showed:** One session ran `INSERT INTO t SELECT 1, clock_timestamp() FROM pg_sleep(0.2)`. Another took a REPEATABLE READ snapshot
100 ms later, and then read that row, whose time was 100 ms after the snapshot's. A `DO` block and a query with `BEGIN` and `COMMIT` did the same.

**Cause:** A commit uses the round of the client's last input. Workers have no wall clocks, so on an idle coordinator and shard the commit
got a timestamp from the start of the statement. That order is linearizable, so no history check rejects it, but PostgreSQL never produces it.

**Fix:** `compute_min_timestamp` is at least the hint minus 20 ms, which needs no message. A second round after a long statement was rejected,
because the holder of a contended row would wait for it.

**What remains:** A snapshot can still have a commit whose last request was sent up to 20 ms after it, or was running on the worker.
After most wall clocks have stepped back, the hint does not advance, and only the order of requests and replies holds.

**Tests:** `CommitBound.CommitOfALongRoutineFollowsASnapshotDuringThatRoutine` and the mutation `commit_keeps_the_timestamp_of_an_old_round`.
