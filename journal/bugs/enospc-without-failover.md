# ENOSPC with free bytes caused no failover

**Found by:** an independent model run that tested replication.

**Symptom:** A worker without inodes stayed primary, and writes waited without limit.

**Cause:** Only the free bytes decided whether a disk was full.

**Fix:** A write that waits for space marks the disk as full too.

**Cost:** None.

**Tests:** `test_enospc_without_failover` in tests/integration/failover/test_disk_failovers.py.
