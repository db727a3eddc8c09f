# A comparison of rows makes a call after a NULL field

**Found by:** an independent model run that tested the fixes of cursors and calls.

**Symptom:** `(amount, nextval('ids')) < (5, 100)` advanced the sequence for a NULL `amount`. PostgreSQL stops at that pair.
With a NULL constant beside an `IMMUTABLE` call, this was a regression of [the tests of rows](row-constant-removes-call.md).

**Cause:** The comparison becomes `a <= x AND (a < x OR b < y)`, and neither `AND` nor `OR` stops at a NULL.

**Fix:** If the later fields are volatile, their comparison is under `CASE WHEN a = x`. The first conjunct remains, so it can still select a key range.

**Cost:** One more comparison for each field before a volatile one.

**Tests:** `test_row_comparison_stops_at_null`.
