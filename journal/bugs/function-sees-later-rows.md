# A function saw later rows of its statement, or missed earlier ones

**Found by:** an independent model run that tested routines and triggers.

**Symptom:** A `VOLATILE` function in `RETURNING` or after `WITH` saw all rows of an `INSERT`, or of a table with triggers.
In an `UPDATE` of the distribution column, it saw the moved rows nowhere. In `WHERE` beside a `BEFORE` trigger, it saw no
change.

**Cause:** The insertion, the trigger operator and the relocation each read their whole input, unless a particular plan shape
was present.

**Fix:** Each passes single rows whenever a call above or below it can read tables.

**Cost:** A round trip for each row of such a statement.

**Tests:** `test_returning_function_sees_later_inserted_rows`, `test_returning_function_sees_later_rows_with_trigger`,
`test_function_misses_relocated_rows`, `test_events_equal_postgres`.
