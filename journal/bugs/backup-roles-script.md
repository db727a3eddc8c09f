# A backup's roles were incomplete, and a role's name ran as SQL

**Found by:** Independent model runs that tested backups and access control.

**Symptom:** After `DROP ROLE` or a rename during a backup, its grants named a missing role. A role name with line
breaks made the restore create a superuser.

**Cause:** `pg_dumpall` read the roles after the schemas, outside any snapshot. A regular expression then removed the
bootstrap user from its output, and could match within a quoted name. Another one removed `CREATE DATABASE`.

**Fix:** One snapshot covers the roles and all databases. The backup writes the statements for roles and databases
itself, which also saves comments on databases and names with line breaks. The restore divides scripts by their tokens,
and sends each statement through the extended protocol, which accepts only one. It no longer runs psql.

**Cost:** Backups have format version 2, which 0.2 cannot restore. A script that 0.2 has already damaged cannot be
repaired: it is refused if a quote stays open, which a crafted name can avoid.

**Test:** `test_restore_keeps_unusual_objects` in `tests/integration/backups/test_restore.py`, and
`test_backup_ignores_changes_that_do_not_wait_for_it` in `tests/integration/backups/test_backup.py`.
