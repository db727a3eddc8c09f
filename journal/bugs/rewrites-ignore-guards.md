# Rewrites evaluated expressions for rows that a guard excludes

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** A correlated aggregate within `CASE` gave 22P02, and a joined view's `total / quantity` gave 22012
for rows that the query did not use. Unused aggregates and conditions above `HAVING` failed likewise.

**Cause:** Join keys, filters and subquery outputs were computed for all input rows.

**Fix:** An aggregate becomes a join only if its keys and filters cannot fail. `pull_up_outputs` moves the outputs that
can fail from a joined subquery to their uses, except under `FOR UPDATE` and beyond 32 expression nodes. Unused
aggregates and window calls get no input, and a condition that can fail stays behind `HAVING`.

**Cost:** A correlated aggregate with arithmetic or casts in its conditions runs once for each distinct outer value.

**Tests:** tests/sql/cases/subquery_rewrites.sql, `test_correlated_aggregate_ignores_case_guard` and
`test_joined_view_computes_unused_values`.
