# An owner could remove a function's superuser-only setting

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** `ALTER FUNCTION ... RESET` removed a setting such as `session_replication_role` that a superuser had added.

**Cause:** Only `SET` was authorized.

**Fix:** `RESET` of that name gives 42501. As in PostgreSQL, `RESET ALL` still removes it.

**Cost:** None.

**Tests:** `test_owner_resets_superuser_setting_of_function`.
