# An unreported snapshot sees commits from after an abandonment

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** Two workers whose clocks were an hour ahead were abandoned after a restart of the controllers,
while one coordinator was cut off from those. Its REPEATABLE READ transaction read a balance of 0, and then 100.

**Cause:** `ReportedMaxima::timestamp` is only in the leader's memory, and nothing invalidates the snapshots of a
coordinator that has not reported to it.

**Fix:** Open, and not yet attempted. Waiting for every coordinator would block an abandonment on a dead one. A snapshot
would have to carry the abandonments that it follows.

**Test:** `test_snapshot_sees_commit_after_abandonment` in tests/reproductions/lost_data/test_lost_majorities.py.
