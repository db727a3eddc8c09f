# A full temporary directory truncated a backup's roles

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** The backup and `--verify-only` exited with 0, but the script of the roles was incomplete.

**Cause:** The output of `pg_dumpall` went to a temporary file, and that program ignores write errors.

**Fix:** The backup uses no temporary file. It reads `pg_dump` through a pipe.

**Cost:** None.

**Test:** `test_backup_needs_no_temporary_directory` in `tests/integration/backups/test_backup.py`.
