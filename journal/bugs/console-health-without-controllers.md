# The console showed dead nodes as alive without controllers

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** "6 of 6 alive" while nothing committed.

**Cause:** The nodes and shards come from the coordinator's last cluster map.

**Fix:** They are marked as not current while the list of moves, which needs the leading controller, fails.

**Tests:** `test_node_health_without_controllers` in tests/integration/monitoring/test_stale_console.py.
