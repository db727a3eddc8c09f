# A worker without replicas let garbage collection pass a slot

**Found by:** an independent model run that tested change feeds.

**Symptom:** After the workers with replicas had been down for 30 s beside an empty one, the slot showed `reserved` and
gave 72000.

**Cause:** The controller learns the slots' position from the heartbeats of workers with replicas, but advanced the
horizon by the clock of any worker.

**Fix:** The horizon advances only while some shard has a serving primary, which knows whether slots exist.

**Cost:** None: no garbage arises without a primary.

**Tests:** `ChangeStream.WorkerWithoutReplicasKeepsTheHorizonDuringAnOutage`.
