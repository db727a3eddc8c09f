# A hung coordinator ran statements after its replacement

**Found by:** a review of the fix for [removed coordinators](removed-coordinator-keeps-serving.md).

**How it showed:** A paused coordinator was replaced, and a migration with `LOCK TABLE` committed. When the process
resumed, its open transaction read the moved row a second time.

**Cause:** The statements in its sockets ran before it learned of its successor.

**Fix:** A statement that uses relations needs a lease of 2 s, which a worker renews if its map has the process. The
other coordinators treat announcements and invalidations as unacknowledged for 3 s after a process has left their maps.
The lease is checked again before each batch of rows and before a commit, because a statement can have been running at
the pause.

**Cost:** One round trip for the first statement of an event loop that was idle for 2 s, and a request per second and
loop to the replicas of one shard under load. `LOCK TABLE` waits up to 3 s after a removal.

**Tests:** tests/integration/recovery/test_departed_coordinators.py, and
`MembershipLease.IsRequiredByRunningStatementsAndCommits`.
