# A restart proof overruled the witnesses

**Found by:** an independent model run that tested durability and replication.

**Symptom:** One worker returned to a snapshot of its disk and `/dev/shm`. The controller logged that the directory was outdated, and
still accepted the proof. The shard served without 100 acknowledged rows.

**Cause:** The proof was compared only with the log, which had the same age. A takeover counted a verified replica even if it was outdated.

**Fix:** The log must also have every frame that the controller or a witness knows of, and the controller first awaits a heartbeat that each live node has sent
since the new process started. An outdated replica never counts through a proof or a clean stop.

**Left open:** a snapshot with memory after which no witness and no controller has learned of a frame, as in [copies of running workers](copies-of-running-workers.md).
That run equals a plain crash for every surviving process, and REP-21 requires the shard to serve after a plain crash.

**Cost:** A worker with a proof is registered 0.2 to 0.4 s later.

**Tests:** `CrashDuringOutage.SnapshotWithMemoryIsRefused`.
