# The console omitted a failed node's figures silently

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** After a coordinator's restart, the history of a steady 550 transactions/s read 330.

**Cause:** The views add up the nodes that respond.

**Fix:** `tessera_throughput.is_complete` marks such seconds. The throughput, statements, hot shards and keys,
prepared transactions and lock waits say "Incomplete" while a coordinator or shard is missing.

**Tests:** `test_throughput_history_after_coordinator_restart` in tests/integration/monitoring/test_stale_console.py.
