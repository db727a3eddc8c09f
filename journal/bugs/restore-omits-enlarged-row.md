# A restore omitted a row that ADD COLUMN had enlarged

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** A row of almost 32 MiB was backed up after `ADD COLUMN` with a default, but the restore refused it with
54000.

**Cause:** Such a default is stored once, in the table's catalog row. A restore writes it into each row.

**Fix:** The restore's `COPY` accepts 64 MiB, the sum of the limits of both rows. A log entry can have 128 MiB. The
same holds for a superuser who loads `pg_dump`'s output.

**Cost:** As before the backup, an `UPDATE` must shrink such a row.

**Tests:** `test_restore_keeps_row_that_add_column_has_enlarged` in tests/integration/backups/test_restore.py. For dumps,
`test_pg_dump_loads_into_tessera`.

The limit was [raised later](restore-omits-row-enlarged-twice.md).
