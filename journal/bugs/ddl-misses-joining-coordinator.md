# A new coordinator ignored acknowledged DDL for a second

**Found by:** an independent model run that tested the core.

**Symptom:** A coordinator joined while another one's map was delayed. The old one acknowledged `setval`, `REVOKE`, `CREATE OR REPLACE` and other DDL at once. For up to 1 s, the new one
returned old sequence values, ran the old function, and let the revoked role read.

**Cause:** `broadcast_invalidation` took its recipients from the local map. Only the announcements of locks tested that map against the version that starting coordinators register.

**Fix:** It reads that version beside the broadcast. If its map is older, it waits until the cached entries have expired, and reports a lost invalidation. A loop registers before its first read of the catalog.

**Cost:** One concurrent read of shard 0 for each commit of DDL and each `setval`. They take 1 s if that read fails or the map is outdated.

**Tests:** `TableLock.InvalidationNeedsAMapWithEveryStartedCoordinator`.
