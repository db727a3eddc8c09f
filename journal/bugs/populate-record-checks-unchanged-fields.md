# populate_record tested fields that the document lacks

**Found by:** an independent model run that tested the fixes of records and cursors.

**Symptom:** It gave 23502 for a row of an outer join, and 23514 for a stored value under a `NOT VALID` check.

**Cause:** All fields of the result were tested against their domains.

**Fix:** A field is tested only if the base record is NULL or has another value. The statement still needs `EXECUTE` on the functions of all checks.

**Cost:** None.

**Tests:** `test_populate_record_checks_unchanged_fields`.
