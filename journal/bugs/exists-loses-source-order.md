# `WHERE EXISTS` lost the order of its source

**Found by:** An independent model run that tested query plans.

**Symptom:** Over `unnest` or a sorted view, `ARRAY(...)` was shuffled and `LIMIT` returned other rows than in PostgreSQL.

**Cause:** A semi-join output its matches in the order of its right input, and could start with the subquery.

**Fix:** It outputs the matched left rows at the end of each pass, and the subquery is not first if the source has an order.

**Cost:** The first row waits for the whole pass. A join that spills still reorders its rows, as in PostgreSQL.

**Tests:** tests/sql/cases/semi_join_order.sql.
