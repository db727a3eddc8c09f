# Cached plans wrote to tables that the catalog had lost

**Found by:** an independent model run that tested abandonments.

**Symptom:** Shard 0 lost a `DROP` and `CREATE`, a swap of names, a `TRUNCATE` or the distribution of an empty table. Inserts after the abandonment were acknowledged and vanished.

**Cause:** The lost relation remains on the intact shards. The repair revoked only the locks of the tables that it knew and repaired, and a running coordinator kept its plans until it had polled shard 0.

**Fix:** No shard commits a write of a transaction whose id precedes an abandonment. A coordinator gets later ids only with the map, and discards its cached definitions when it receives that.

**Cost:** Each abandonment gives 40001 to all open transactions that write, and to new ones until their coordinator has new ids. Coordinators then need shard 0 to use any table, so between two
`abandon` commands for its replicas, all tables are unavailable. Two gaps were closed later: [late ids](late-id-writes-to-lost-table.md) and [late maps](abandonment-precedes-its-map.md).

**Tests:** `PausedCoordinator.CannotWriteToALostRelation`.
