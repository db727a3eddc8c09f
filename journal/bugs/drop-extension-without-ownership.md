# A role dropped another role's extension

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** `CREATE` on the database permitted `DROP EXTENSION` and `COMMENT ON EXTENSION`.

**Cause:** Extensions had no owner.

**Fix:** The owner is stored and checked, and `DROP ROLE`, `REASSIGN OWNED` and `DROP OWNED` consider it.

**Cost:** Existing extensions belong to the bootstrap superuser, as `pg_extension` has always shown.

**Tests:** The two tests of extensions in tests/integration/security/test_ownership.py.
