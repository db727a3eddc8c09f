# A session call makes an independent subquery fail

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** A subquery in a nested `LIMIT` or in `ON CONFLICT` gave 0A000 beside an unrelated `set_config`, or
beside `nextval` and `currval` if it read a `WITH` query. Release 0.2 accepts these.

**Cause:** `check_session_dependency` overestimates dependencies and defers the subquery, which these clauses do not
support.

**Fix:** Open.

**Test:** `test_session_call_breaks_independent_subquery` in tests/reproductions/sql_results/test_session_call_order.py.
