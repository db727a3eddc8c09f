# A worker could lose both copies of its cluster map

**Found by:** an independent model run that tested durability, by reading.

**Symptom:** On the simulated disk, a failed sync, a restart, a torn write and a power loss left no valid map.

**Cause:** The restarted worker loaded the newer file from the page cache, and then overwrote the only durable
one.

**Fix:** The first save writes and syncs the loaded file again. A sync alone would not do, because a failed
one leaves the pages clean.

**Cost:** One sync per start.

**Tests:** `MapFile.KeepsAMapAfterAFailedSyncAndATornWrite`.
