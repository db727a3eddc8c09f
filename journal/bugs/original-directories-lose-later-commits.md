# Returning to the original directories after failed mounts loses commits

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** Two workers started empty. One shard refused, but the third worker rebuilt the one that it
led. That worker then crashed, and the other two committed 20 rows. After they were restarted with their
original directories, as docs/operations/failures.md says, the rows were gone without an error.

**Cause:** Only a takeover refuses an empty majority; a running primary rebuilds it. For that shard the original
directories are two older images.

**Fix:** Open, and not yet attempted. The runbook now returns one directory at a time, which is no fix. One has to record,
for each shard and worker, the directory that last caught up.

**Test:** `test_original_directories_lose_later_commits` in tests/reproductions/lost_data/test_lost_majorities.py.
