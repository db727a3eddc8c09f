# The retry recipe raised after losing its connection in a pipeline

**Found by:** an independent model run that tested the fixes of snapshots and retries.

**Symptom:** 4 of 3,424 calls with `executemany` raised beside `pg_terminate_backend`. No commit was lost or
repeated.

**Cause:** psycopg reported the lost TLS connection as a plain `DatabaseError`, which the recipe did not catch.

**Fix:** That class counts as a lost connection if it has no SQLSTATE.

**Tests:** `test_retries_only_connection_errors_without_a_sqlstate` in tests/faults/test_retry_recipe.py.
