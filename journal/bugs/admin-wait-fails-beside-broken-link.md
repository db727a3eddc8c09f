# `admin wait` failed while one coordinator could not reach a worker

**Found by:** an independent model run, as a regression from the fix for [broken links](undetected-worker-faults.md).

**Symptom:** It reported that worker as lagging, although every shard served and every replica had caught up.

**Cause:** One coordinator's report makes a worker suspected, and the status counted every suspected worker as lagging.

**Fix:** Only a confirmed suspicion counts. The worker's and its primaries' own reports of lag still do.

**Cost:** None.

**Tests:** `test_admin_wait_fails_beside_broken_link`.
