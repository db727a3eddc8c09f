# A session call makes an independent subquery fail

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** A subquery in a nested `LIMIT` or in `ON CONFLICT` gave 0A000 beside an unrelated `set_config`, or
beside `nextval` and `currval` if it read a `WITH` query. Release 0.2 accepts these.

**Cause:** `check_session_dependency` overestimates dependencies and defers the subquery, which these clauses do not
support.

**Fix:** Custom settings are distinguished by name, and a subquery is not deferred if `is_session_independent` shows
that no setting or sequence affects it or its `WITH` queries.

A dependent subquery in `ON CONFLICT` runs after each input row, and the workers receive its result. The identity of a
deferred comparison includes its untyped operand, so that it matches its copy in `GROUP BY`.

**Cost:** The check is conservative: a subquery with date or float operators in a nested `LIMIT` still gives 0A000 beside a
`set_config` of `TimeZone`. `ON CONFLICT` gives 0A000 where the result could differ between input rows, because PostgreSQL
uses that of the first conflicting row, which only a worker knows.

**Tests:** `test_session_call_breaks_independent_subquery` and `test_set_config_refuses_deferred_subqueries` in
tests/integration/queries/test_session_call_order.py, and tests/sql/cases/setting_dependent_clauses.sql.
