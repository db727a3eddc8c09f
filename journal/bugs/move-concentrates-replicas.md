# A requested move put a majority into one zone

**Found by:** an independent model run that tested replication and placement.

**Symptom:** With five replicas, `tessera_move_shard` turned 2, 2 and 1 replicas per zone into 3, 1 and 1. The next zone move often removed the requested replica.

**Cause:** The choice of the replaced replica counted only the distinct zones.

**Fix:** It replaces a replica of the zone that would have the most.

**Cost:** None.

**Tests:** `ZonedMoveScenario.KeepsFiveReplicasSpread`.
