# The hottest shards looked current without a coordinator

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** The panel kept its last rates at full contrast.

**Cause:** It shares the statement of another panel, and only that one was marked.

**Fix:** staleness.js maps each section to the statements that it depends on. A hidden page is marked too.

**Tests:** `test_hot_shards_are_marked_stale` in tests/integration/monitoring/test_stale_console.py.
