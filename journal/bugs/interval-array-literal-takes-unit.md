# `'{90}'::interval minute[]` was 90 minutes

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** PostgreSQL reads 90 seconds and truncates them to one minute.

**Cause:** The type modifier selected the unit for an array literal. PostgreSQL does that only for a scalar literal, and
in `COPY`.

**Fix:** It no longer does in a statement. It still does in stored text, so older definitions keep their meaning. New
definitions store, and dumps print, such a literal with its units.

**Cost:** An older definition with such a literal gets the new meaning if `CREATE TABLE LIKE` copies it, or if it is a
view in an older backup.

**Tests:** `test_interval_array_literal_takes_unit`. Two defaults and a view that release 0.2 had stored were checked
once, with their dump.
