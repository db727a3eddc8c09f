# A restored survivor of an abandonment serves alone

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** etcd and one worker returned to images from while the other two workers were abandoned. Those had
been rebuilt, and were cut off from the controllers. A count gave 0 for 20 rows, and an insert was lost after healing.

**Cause:** `TermReports::is_confirmed` and `ShardTakeover::count_votes` trust the restored `is_abandoned`, so one report
is a quorum. No node asks whether a newer process runs at the abandoned addresses.

**Fix:** Open.

**Test:** `test_restored_survivor_confirms_alone` in tests/reproductions/lost_data/test_lost_majorities.py.
