# A write after `abandon` had returned could reach a lost table

**Found by:** reading, and then a simulation that delays the map of one worker and one coordinator.

**Symptom:** Both `abandon` commands succeeded. A prepared `INSERT` was then acknowledged, and its row vanished.

**Cause:** The command returned once the map was stored, and only that map makes a worker [refuse earlier transactions](stale-plan-writes-to-lost-table.md).

**Fix:** The command also waits until each live worker has reported on that map. The shards continue as early as before.

**Cost:** The command waits for a heartbeat, or until an unreachable worker counts as dead. Such a worker needed [another fix](dead-primary-writes-to-lost-table.md).

**Tests:** `LostTable.RefusesAWriteOfNodesThatLackTheMap`.
