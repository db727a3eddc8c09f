# `WHERE EXISTS` loses the order of its source

**Found by:** An independent model run that tested query plans.

**Symptom:** Over `unnest` or a sorted view, `ARRAY(...)` is shuffled and `LIMIT` returns other rows than in PostgreSQL.
The query has no outer `ORDER BY`.

**Cause:** A semi-join outputs its matches in the order of its right input, and can start with the subquery.

**Fix:** Joins [keep the order of their left input](../evaluation-order.md) where it has one. An earlier attempt output the matched left rows at the end of each pass, and did not start with the
subquery if the source had an order. It was undone, because [`LIMIT` waited for the whole pass](semi-join-ignores-limit.md)
and [`UNION ALL` lost its key lookups](exists-scans-union-all.md).

**Tests:** `test_exists_keeps_source_order`.
