# One small jsonb value made every backup fail

**Found by:** A model run that searched for stored values that cannot be restored.

**Symptom:** After any role had stored a `jsonb` array of 17,000 times `1e-16383`, a backup failed with 54000.

**Cause:** Each number was printed with 16,383 digits, so the text exceeded 256 MiB.

**Fix:** The backup's `COPY` writes an exponent instead of a long run of leading zeros, in `numeric`, arrays and
`jsonb`. So does `pg_dump`'s, in rows whose text exceeds 1 MiB.

**Cost:** `SELECT` and `pg_dump --inserts` of such a value still fail.

**Tests:** `test_backup_fails_for_padded_numbers` and `test_pg_dump_loads_into_tessera`.
