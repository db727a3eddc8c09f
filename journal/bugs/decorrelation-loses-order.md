# Decorrelation lost the order of a function or sorted subquery

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** `ARRAY(SELECT (SELECT count(*) ...) FROM generate_series(1, 7))` had its counts at the wrong
positions. `unnest(...) LEFT JOIN LATERAL` lost the array's order.

**Cause:** These subqueries became hash joins without a test of whether the outer rows have an order.

**Fix:** All three rewrites share `can_reorder_rows`.

**Cost:** Over an ordered source and without an outer `ORDER BY`, the subquery runs once for each row or distinct value.

**Tests:** tests/sql/cases/subquery_rewrites.sql and `test_correlated_aggregate_reorders_source`.
