# An ordinary role could lock its view of a system catalog in any mode

**Found by:** an independent model run that tested transactions.

**Symptom:** `LOCK` of such a view of `pg_class` succeeded, where PostgreSQL gives 42501. It locked no catalog.

**Cause:** The check used the view's recorded sources, which omit system catalogs.

**Fix:** Above `ACCESS SHARE`, it also looks for them in the query of each view whose owner is not a superuser.

**Cost:** Such a `LOCK` parses the view's query.

**Tests:** `test_lock_of_catalog_view_requires_superuser_owner` in tests/integration/locks/test_lock_wait_results.py.
