# A restore omitted a row that ADD COLUMN had enlarged

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** A row of almost 32 MiB was backed up after `ADD COLUMN` with a default, but the restore refused it with
54000.

**Cause:** Such a default is stored once, in the table's catalog row. A restore writes it into each row.

**Fix:** The restore's `COPY` accepts 64 MiB, the sum of the limits of both rows. A log entry can have 128 MiB.

**Cost:** As before the backup, an `UPDATE` must shrink such a row. Adding further defaults to a restored row can take
it above 64 MiB, and `pg_dump`'s output has the ordinary limit.

**Tests:** `test_restore_keeps_row_that_add_column_has_enlarged` in tests/cluster/test_restore.py.
