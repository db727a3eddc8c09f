# ENOSPC or EDQUOT in a RocksDB file terminated the worker

**Found by:** an independent model run that tested disk errors.

**Symptom:** The worker exited when a write to the MANIFEST failed while the file system reported free space, as with a
quota.

**Cause:** Only the `fallocate` before an append waited for space, and it runs only below 4 GiB of free space. The
creation of a file did not wait after EDQUOT.

**Fix:** A failed append waits too, and continues after the bytes that have reached the file.

**Cost:** None.

**Tests:** `test_exceeded_quota_terminates_worker`.
