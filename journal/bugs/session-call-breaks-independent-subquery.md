# A session call makes an independent subquery fail

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** A subquery in a nested `LIMIT` or in `ON CONFLICT` gave 0A000 beside an unrelated `set_config`, or
beside `nextval` and `currval` if it read a `WITH` query. Release 0.2 accepts these.

**Cause:** `check_session_dependency` overestimates dependencies and defers the subquery, which these clauses do not
support.

**Fix:** Custom settings are distinguished by name, and a subquery is not deferred if `is_session_independent` shows
that no setting or sequence affects it or its `WITH` queries.

**Cost:** The check is conservative. For example, a subquery with date or float operators is still deferred beside a
`set_config` of `TimeZone`, and gives 0A000 in these clauses.

**Test:** `test_session_call_breaks_independent_subquery` in tests/reproductions/sql_results/test_session_call_order.py.

**Still open:** a subquery that the setting can affect gives 0A000 in `ON CONFLICT`, and 42803 in `GROUP BY` after an untyped
literal, as `test_set_config_refuses_deferred_subqueries` shows.
