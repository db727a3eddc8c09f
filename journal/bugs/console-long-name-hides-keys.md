# A long table name hid the console's hot keys

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** At 1,280 px, keys shrank to 3 characters and the rates were out of view.

**Cause:** The column of names was never truncated.

**Fix:** It is truncated, and its tooltip has the whole name.

**Tests:** `test_long_table_name_leaves_hot_keys_readable` in tests/integration/monitoring/test_stale_console.py.
