# A deferred check of another table prevented `DROP TABLE`

**Found by:** The list of suspicions in [known-bugs.md](../known-bugs.md).

**Symptom:** After a `DELETE` with a deferred check, dropping any table that references the changed one gave 55006.

**Cause:** `DROP TABLE` refused pending checks of the referenced tables, although the checks of a dropped key are
skipped.

**Fix:** It refuses only those of the dropped tables, now also of a table whose keys have all been dropped.

**Tests:** `test_deferred_check_blocks_drop_table`.
