# A primary that counted as dead committed to a lost table

**Found by:** reading, and then a simulation.

**Symptom:** A worker and a coordinator were cut off from the controllers and paused while two other workers were abandoned. After both commands had returned, they resumed and acknowledged an `INSERT`, whose row vanished.

**Cause:** Only the map made a worker [refuse earlier transactions](stale-plan-writes-to-lost-table.md), and `abandon` [awaits only live workers](abandonment-precedes-its-map.md). A shard with one live replica
gets no other primary, and a primary discounts its own pause, so it committed before it had asked another worker for the map.

**Fix:** Each replication response has the follower's `lost_id_block`, which counts like that of the map. A primary logs a commit or a vote only if a quorum has answered requests of the last 2 s. While any other worker
counts as dead, `abandon` returns 2.2 s after the live workers have the map, so such a quorum has told the primary.

**Cost:** That wait, one field in replication responses and one in heartbeats. The first commit after a stall of 2 s waits for a round trip.

**No fix exists** if all workers of that quorum are cut off with the coordinator. No message reaches them, and the command cannot wait for workers that may be dead.

**Tests:** `DeadPrimary.RefusesAWriteToALostTable`, of whose 12 cases 3 failed before.
