# A failed start discarded the restart proof

**Found by:** an independent model run that tested durability and replication.

**Symptom:** After a crash, one start failed because its port was in use. The next one had no proof, so with another worker down its shards stayed down.

**Cause:** A process cleared the record in `/dev/shm` before it had registered, and removed it at its exit.

**Fix:** A process takes the record over only with its first map, before which it writes no frame. The controller remembers with which record it
verified a process, so the same record also verifies the successor of one that died between its registration and that map.

**Cost:** None.

**Tests:** `test_restarted_worker_counts_only_with_its_disk` and `CrashDuringOutage.CrashesDuringTheStartKeepTheProof`.
