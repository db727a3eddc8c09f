# A cutover stalled if the controllers were lost

**Found by:** an independent model run that reproduced the documented limits.

**Symptom:** The shard gave 40001 for the whole partition.

**Cause:** The new primary never got its map; only coordinators asked the workers for it.

**Fix:** Workers ask too. Their first map still comes from a controller.

**Cost:** One request per heartbeat while no controller answers.

**Tests:** `test_lost_controllers_stall_cutover` in tests/integration/failover/test_partitions.py.
