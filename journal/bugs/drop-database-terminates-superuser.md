# A database's owner terminated a superuser's session

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** `DROP DATABASE ... WITH (FORCE)` ended sessions that `pg_terminate_backend` refused to end.

**Cause:** The command did not call `authorize_signal`.

**Fix:** It authorizes every session of the database before it terminates any.

**Cost:** One further round trip to the coordinators.

**Tests:** `test_drop_database_force_terminates_superuser` in tests/integration/security/test_ownership.py.
