# A restore of etcd abandons rebuilt workers again

**Found by:** an independent model run that tested commits, replication and recovery under faults.

**How it showed:** etcd was backed up while two workers were abandoned, and restored after both had been rebuilt. The
third replica, which lagged, took over alone. All 20 rows that the other two had committed were lost.

**Cause:** `adopt_abandonments` skips a record with an equal abandonment version, so it ignores the readmission in the
maps of the workers.

**Fix:** Open.

**Test:** `test_restored_etcd_repeats_abandonment` in tests/reproductions/lost_data/test_outdated_node_records.py.
It showed the loss in 4 of 6 runs; the two others were not traced.
