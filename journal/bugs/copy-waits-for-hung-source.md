# A copy from a hung disk never ended

**Found by:** an independent model run that tested replication.

**Symptom:** After the failover the receiver kept waiting, and no write committed.

**Cause:** The request for a part had no timeout, and the source still sent keepalives.

**Fix:** The receiver gives up if the epoch changes and the part is 3 s late, and otherwise after 60 s. Ending
at every new epoch would restart healthy copies.

**Cost:** None.

**Tests:** `test_copy_waits_for_hung_source` in tests/integration/moves/test_copies_beside_hung_disks.py.
