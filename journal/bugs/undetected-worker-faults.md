# Two hung disks, or one broken link, caused no failover

**Found by:** an independent model run that reproduced the documented limits.

**Symptom:** The workers kept their primaries for the whole fault.

**Cause:** A disk was compared with its slowest peer, and a suspicion needed two reporters.

**Fix:** Disks that have both hung for 2.5 s are not compared. A median was rejected, because it would suspect
the busy replicas of a hot shard. One coordinator suffices after 5 s.

**Cost:** One broken link moves the primaries of a healthy worker.

**Tests:** `test_two_hung_disks_block_failover` and `test_one_coordinator_loses_worker` in
tests/integration.
