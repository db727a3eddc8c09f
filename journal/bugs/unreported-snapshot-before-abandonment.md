# An unreported snapshot sees commits from after an abandonment

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** Two workers whose clocks were an hour ahead were abandoned after a restart of the controllers,
while one coordinator was cut off from those. Its REPEATABLE READ transaction read a balance of 0, and then 100.

**Cause:** `ReportedMaxima::timestamp` is only in the leader's memory, and nothing invalidates the snapshots of a
coordinator that has not reported to it.

**Fix:** Open.

**Test:** `test_snapshot_sees_commit_after_abandonment` in tests/reproductions/lost_data/test_lost_majorities.py.
