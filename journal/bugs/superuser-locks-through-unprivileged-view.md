# A superuser's LOCK of a view skipped its owner's privileges

**Found by:** an independent model run that tested the security fixes.

**Symptom:** The statement locked a table on which the view's owner had no privilege. PostgreSQL gives 42501.

**Cause:** A superuser's utility commands were not authorized at all.

**Fix:** `LOCK TABLE` is authorized for every role.

**Tests:** `test_superuser_locks_through_unprivileged_view` in tests/integration/security/test_privileges.py.
