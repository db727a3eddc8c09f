# IN treats the NULL fields of cast rows as equal

**Found by:** a comparison with PostgreSQL's regression files for row types.

**Symptom:** `ROW(1, NULL)::pair IN (ROW(1, NULL)::pair)` was true instead of NULL.

**Cause:** PostgreSQL's `IN` looks for row constructors after it has applied casts, and its `=` before. The binder used the rule of `=` for both.

**Fix:** `IN` compares such rows field by field, except in a list of several constants of one type, as in PostgreSQL.

**Cost:** None.

**Tests:** `test_in_compares_cast_rows_by_field`, and `test_in_splits_row_cast_through_text` for a regression of the first version.
