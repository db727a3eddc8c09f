# A shared subquery used another table's column names

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** Two subqueries with the same text and `to_jsonb(e)` reported a credit as a debit.

**Cause:** Subqueries were shared by their text and the types of their outer values.

**Fix:** The names and collations of those values must match too.

**Cost:** None.

**Tests:** tests/sql/cases/subquery_rewrites.sql and `test_shared_subquery_uses_other_row_names`.
