# Two empty workers still lose commits after an upgrade or a loss of etcd

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** Two workers started empty while the third lagged, either in the first start after an upgrade
from 0.2 or together with an empty etcd. A count gave 0 for 20 rows, and their commit was `aborted`. The rows
did not return with the original directories.

**Cause:** `ShardTakeover::count_votes` refuses only if the placement has `is_initialized`. The records of 0.2
lack it, and `must_save_delta` does not save a map in which only that flag has changed.

**Fix:** Shards of older releases get the flag, and workers save a change of it ([two-empty-workers](two-empty-workers.md)).

**Tests:** `test_empty_workers_serve_after_*` in tests/integration/recovery/test_lost_majorities.py.
