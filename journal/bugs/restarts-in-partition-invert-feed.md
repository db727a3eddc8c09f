# Restarts during a partition invert a feed

**Found by:** an independent model run that tested the core, and again by one that checked the clients' record.

**Symptom:** One worker's wall clock is steadily 600 s ahead. A partition isolates it with its shard's other replicas and a coordinator. Then the controllers and the workers of their side restart.
The feed inverted 107 of 314 commits. Release 0.7 has the bug too.

**Cause:** The [leading clock](../change-stream.md#commit-order) is only in memory, and a new leader publishes none until all primaries have reported. So the restarted workers return to their wall clocks,
while the isolated coordinator still relies on its last measurement of their clocks.

**Attempt:** A worker that knew of a slot but of no leading clock used its recovered hybrid clock as one, at the monotonic rate. After an immediate restart, none of 142 commits was inverted, but 20 took 0.62 s each.
After a downtime of 4 s, the test's commits were inverted as before: the recovered timestamp ceiling does not include the downtime. The change was dropped.

**Untried:** Store the difference between the leading clock and the worker's wall clock. That changes a stored format, and a wall clock's step during the downtime would still defeat it.

**Fix:** The [timestamp quorum](../timestamp-quorum.md) replaced the leading clock. Only one side of a partition commits.

**Tests:** `test_commits_keep_their_order_after_restarts_in_partition`.
