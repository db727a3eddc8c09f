# Each start changed an abandoned directory

**Found by:** an independent model run that tested durability and replication.

**Symptom:** Each start with an abandoned directory rewrote RocksDB's metadata and added 1 MiB of log. The exit status was 1, so systemd repeated that every 2 s.

**Cause:** The files were opened before the first heartbeat, and every refusal of a registration counted as temporary.

**Fix:** A worker with a saved map asks the controllers before it opens its log and store, and exits with status 3. If no leader answers then, it
opens them, which deletes no data, and exits with that status after its first heartbeat.

**Cost:** One round trip at each start, or 1 s if no leader answers and a controller is unresponsive.

**Tests:** `test_repair_deletes_abandoned_directory`.
