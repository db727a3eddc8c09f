# A briefly full disk ended the rebuild of an outdated index

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** After an upgrade on full disks, writes to a table with a unique expression index gave 40001 long after
space had been freed.

**Cause:** The rebuild took 53100 for a permanent error, like a duplicate key.

**Fix:** It tries again, at intervals of up to a minute.

**Tests:** `test_full_disk_ends_index_upgrade`.
