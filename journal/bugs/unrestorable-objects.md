# The database stored objects that it could not dump or restore

**Found by:** Independent model runs that tested backups and limits.

**Symptom:** Backups succeeded but could not be restored with a table option such as `"autovacuum_vacuum_x=y"`, an
identity sequence that differs from its table in `UNLOGGED`, or a row with over 128 MiB of text. Comments on indexes
were lost. Two circular views made every backup fail.

**Cause:** Options were matched by prefix. The grammar predates the identity options `LOGGED` and `UNLOGGED`. `COPY
FROM` had a fixed limit. `pg_restore --use-list` skipped comments that were separated from their indexes.
`pg_get_viewdef` bound the view.

**Fix:** Option names are exact, and `pg_class` omits the invalid ones that are already stored. The parser accepts both
identity options. The line limit grows with the coordinator's memory, up to 1 GiB. The restore orders the statements
itself. Definitions that do not bind are printed from their stored text.

**Cost:** A row with more text than that limit is still refused; the restore names it and loads all others.

**Test:** `test_restore_keeps_unusual_objects` in `tests/integration/backups/test_restore.py`.
