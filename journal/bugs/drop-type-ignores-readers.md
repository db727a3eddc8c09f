# DROP TYPE CASCADE removed a column under its readers

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** A `REPEATABLE READ` transaction repeated `SELECT *`, and got one column less. `DROP SCHEMA ... CASCADE` of
the enum's schema did the same.

**Cause:** `drop_enum_uses` changed the table without `ACCESS EXCLUSIVE`.

**Fix:** It takes that lock. A cascade that drops only a sequence's default or a foreign key still does not wait for
readers, whose rows it does not change.

**Cost:** Such a drop waits for readers and backups, as in PostgreSQL.

**Tests:** `test_dropped_enum_removes_column_of_reader`.
