# An unreported snapshot sees commits from after an abandonment

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** Two workers whose clocks were an hour ahead were abandoned after a restart of the controllers,
while one coordinator was cut off from those. Its REPEATABLE READ transaction read a balance of 0, and then 100.

**Cause:** `ReportedMaxima::timestamp` is only in the leader's memory, and nothing invalidates the snapshots of a
coordinator that has not reported to it.

**Fix:** A coordinator reaches the new primary only with a map that has the abandonment. Each of its loops then invalidates
the snapshots that it has used above the abandonment's timestamp, and takes new ones above those. An exported snapshot's id names
the last abandonment, and cannot be imported after a later one. Waiting for every coordinator was rejected, because a
dead one would block the abandonment.

**Cost:** Such a snapshot gets 40001 on every shard.

**Tests:** `test_snapshot_sees_commit_after_abandonment` in tests/integration/recovery/test_lost_majorities.py, and
`LostMember.UnreportedSnapshotFromBeforeAnAbandonmentFails`.
