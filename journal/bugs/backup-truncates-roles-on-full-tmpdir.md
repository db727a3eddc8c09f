# A full `TMPDIR` truncated a backup's roles

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** The backup and `--verify-only` exited with 0, and the restore failed in the roles script.

**Cause:** `pg_dumpall` ignores write errors on its standard output, which was a temporary file.

**Fix:** The backup no longer runs `pg_dumpall` ([backup-roles-script.md](backup-roles-script.md)).

**Test:** `test_backup_truncates_roles_on_full_tmpdir` in tests/reproductions/backups/test_backup_completion.py.
