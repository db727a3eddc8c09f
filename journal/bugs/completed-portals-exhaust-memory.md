# Completed portals exhausted the memory budget

**Found by:** an independent model run that tested the fixes of memory accounting. It was a regression.

**Symptom:** A transaction that left about 800 completed named portals open, as asyncpg's cursors do, got 53200 under `--memory-mib=512`.

**Cause:** Bind charged each named portal 256 KiB for the sorts and batches of a suspended query, until the portal was closed.

**Fix:** That part is charged only from an Execute with a row limit until the query ends.

**Cost:** None.

**Tests:** `test_completed_portals_exhaust_memory`, `test_suspended_portals_are_charged`.
