# A system column of a record is reported as undefined

**Found by:** a comparison with PostgreSQL's regression files for routines.

**Symptom:** `OLD.ctid` and `OLD.tableoid` gave 42703. A `WHEN OTHERS` handler caught that, and so took a path that it does not
take in PostgreSQL.

**Cause:** The lookup of a field did not know the names of system columns.

**Fix:** They give 0A000, as in a query.

**Cost:** None.

**Tests:** `test_system_column_of_record_is_refused`.
