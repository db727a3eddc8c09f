# A sort key repeats the window call of an unused output

**Found by:** an independent model run that tested [the window calls of sort keys](window-calls-of-sort-keys.md). 0.7 gave 0A000.

**Symptom:** A subquery sorted by `sum(nextval('s')) OVER w + 1`, which was also an output that the enclosing query did not use. It made six calls instead of three.

**Cause:** The volatility of an output does not include the operands of its window calls. So the output became a constant while its call remained, and the key no longer matched it.

**Fix:** Such an output stays, as in PostgreSQL.

**Cost:** None.

**Tests:** `test_calls_equal_postgres` in `test_postponed_outputs.py`.
