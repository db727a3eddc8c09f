# Replicas stayed in two zones after a long outage of the third

**Found by:** an independent model run that tested zone failures.

**Symptom:** After the zone had returned, `admin wait` succeeded, and the loss of another zone stopped half of the shards.

**Cause:** Only a rebalance moved replicas to a worker that had been replaced.

**Fix:** The controller moves one replica of each shard that has two more in one zone than in another. A whole rebalance was rejected because it would
also undo the operator's moves. The moves are planned in batches, 5 s after a worker's return, so that the zone's first worker does not get all of them.

**Cost:** The first worker of a new zone gets replicas without a command, and `admin wait` fails until it has them.

**Test:** `ZoneSpread.IsRestoredAfterALongOutageAndReportedUntilThen`.
