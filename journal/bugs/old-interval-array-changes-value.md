# A restore changed the interval arrays of release 0.2

**Found by:** An independent model run that reviewed the fixes of backups and `COPY`.

**Symptom:** A view of `'{1}'::interval hour[]` in a backup of 0.2 gave zero instead of one hour after a restore.
`CREATE TABLE LIKE` changed such defaults and checks too. No release had this bug.

**Cause:** The [attempt to read such literals as PostgreSQL does](interval-array-literal-takes-unit.md).

**Fix:** That attempt is undone.

**Cost:** The difference from PostgreSQL needed another fix.

**Tests:** `test_old_interval_array_changes_value`.
