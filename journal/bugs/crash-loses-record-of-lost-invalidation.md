# A crash after a commit hid DDL from an unreachable coordinator

**Found by:** a review of the fix for [lost invalidations](lost-invalidation.md), and then reproduced in the simulation.

**Symptom:** A coordinator that the DDL could not reach kept a table's old default, and gave 42P01 for its renamed sequence.

**Cause:** The id that makes coordinators empty their caches was stored after the commit, by a process that had crashed.

**Fix:** A transaction that has revoked table locks stores that id itself.

**Cost:** The commits of such transactions wait for each other.

**Tests:** `TableLock.CacheFollowsDdlOfAnUnreachableCoordinatorThatCrashesAtItsCommit`.
