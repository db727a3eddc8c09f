# A restored view with renamed columns was read-only

**Found by:** An independent model run that tested backups and upgrades.

**Symptom:** After `tessera restore` or `pg_dump`, writes gave 55000 for a view with a column list or a renamed column.
The restore reported nothing.

**Cause:** `pg_get_viewdef` named the columns with `SELECT * FROM (query) view(columns)`, and a view of a subquery is not
updatable.

**Fix:** A query on one relation gets aliases in its select list, and its `ORDER BY` keys keep their meaning.
`tessera restore` turns the subquery form, which earlier backups have, into `CREATE VIEW view (columns) AS query`.

`pg_get_viewdef` still uses the subquery if the stored select list has an unexpanded `*`, as with duplicate column aliases
in `FROM`, or if a new name hides a whole-row sort key. Such a view is read-only after `psql` has loaded its dump.

**Tests:** `test_restored_view_is_read_only`, `test_view_of_old_backup_is_read_only`.

**Cost:** Printing such a view binds its query twice more.
