# A statement ran again without end after its trigger raised 40P01

**Found by:** an independent model run that tested routines.

**Symptom:** An `UPDATE` of several shards ended only with `statement_timeout`.

**Cause:** The retry tested only the SQLSTATE, and only real lock waits limit the attempts.

**Fix:** `RAISE` of 40P01 forbids the restart.

**Cost:** None.

**Tests:** `test_raised_deadlock_ends_statement` in tests/integration/commits/test_statement_restarts.py.
