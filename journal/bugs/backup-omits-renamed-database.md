# A backup omitted a renamed database

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** A database was renamed and its name reused while the backup saved an earlier database's schema. The
backup exited with 0 without its rows.

**Cause:** The backup listed the names once, and connected to each database later.

**Fix:** The single snapshot of [backup-roles-script.md](backup-roles-script.md) also lists the databases.

**Test:** `test_backup_omits_renamed_database` in tests/integration/backups/test_backup_completion.py.
