# `'{90}'::interval minute[]` is 90 minutes

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** PostgreSQL reads 90 seconds and truncates them to one minute.

**Cause:** The type modifier selected the unit for an array literal. PostgreSQL does that only for a scalar literal, and
in `COPY`.

**Fix:** None; the bug is open. An attempt applied the unit only in stored text. A restore and `CREATE TABLE LIKE` run
older definitions as statements, so [their values changed](old-interval-array-changes-value.md), and the attempt was
undone. Dumps print such a literal with its units.

**Tests:** `test_interval_array_literal_takes_unit`, an expected failure.
