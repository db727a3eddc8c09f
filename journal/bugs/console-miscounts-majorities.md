# The console miscounted the majorities of shards

**Found by:** an independent model run that tested abandonments.

**Symptom:** With two of three workers abandoned, the console showed all shards as unavailable while they served. With two empty directories,
it showed a healthy cluster while shards refused. With two replicas and a dead follower, it showed the shard as available.

**Cause:** The page only counted dead workers. It ignored abandonments and replicas without their logs, and took half of the replicas for a majority, as during a move.

**Fix:** The view `tessera_shard_majorities` has the verdict that coordinators use for their refusals. The page still counts dead workers, because that verdict
is stale without a leading controller. It now omits abandoned workers, and knows which replicas a move has added.

**Cost:** None.

**Tests:** tests/integration/monitoring/test_console_availability.py.
