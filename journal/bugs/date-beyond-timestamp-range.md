# Some comparisons failed for a date beyond the range of timestamps

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**Symptom:** `IN`, `ANY` and `IS DISTINCT FROM` gave 22008 for the year 300,000 and a timestamp, unlike `=`.

**Cause:** They converted the date with the ordinary cast.

**Fix:** All share `coerce_comparison_operands`. The elements of a `date[]` operand still use the cast.

**Cost:** None.

**Tests:** `test_date_beyond_timestamp_range`.
