# A schema could be renamed to `information_schema`

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** Its tables became unreadable, and backups omitted them.

**Cause:** The rename looked for duplicates only among the stored schemas.

**Fix:** It gives 42P06, as in PostgreSQL. A schema that 0.2 has already renamed is not repaired.

**Cost:** None.

**Test:** `test_schema_cannot_take_the_name_of_one_that_backups_omit` in `tests/integration/backups/test_backup.py`.
