# The guide to retries was wrong behind PgBouncer

**Found by:** an independent model run that tested clients and connectors.

**Symptom:** After a coordinator died during `COMMIT`, PgBouncer answered 08P01, which the guide called "not
committed". 22 of 36 such transactions had committed. The recipe also never connected through PgBouncer.

**Cause:** The guide ignored errors that a pooler generates, and the recipe used the startup parameter `options`,
which PgBouncer refuses.

**Fix:** Such an error means an unknown outcome, and the recipe sets its timeout with `SET LOCAL`.

**Tests:** `test_commits_once_behind_pgbouncer` in tests/faults/test_retry_recipe.py.
