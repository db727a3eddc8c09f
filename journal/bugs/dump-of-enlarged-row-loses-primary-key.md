# A dump of a row above 32 MiB loads without its primary key

**Found by:** an independent model run that tested the fixes of dumps and leases.

**Symptom:** psql prints 54000 for `ADD CONSTRAINT`, and the table then accepts duplicates. Release 0.2 loaded none
of its rows.

**Cause:** By reading, only `COPY` has the larger limit of a restore, and adding a primary key rewrites the table.

**Fix:** Open, not attempted.

**Tests:** `test_dump_of_enlarged_row_loses_primary_key`, an expected failure.
