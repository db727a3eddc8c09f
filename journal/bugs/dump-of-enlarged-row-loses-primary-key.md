# A dump of a row above 32 MiB loads without its primary key

**Found by:** an independent model run that tested the fixes of dumps and leases.

**Symptom:** psql prints 54000 for `ADD CONSTRAINT`, and the table then accepts duplicates. Release 0.2 loaded none
of its rows.

**Cause:** Only `COPY` had the larger limit of a restore, and adding a primary key rewrites the table.

**Fix:** In a session that loads a dump, a rewrite has the same limit as `COPY`.

**Tests:** `test_dump_of_enlarged_row_loses_primary_key`.
