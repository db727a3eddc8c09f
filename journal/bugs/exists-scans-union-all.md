# `WHERE EXISTS` scanned all branches of a `UNION ALL`

**Found by:** An independent model run that tested recent fixes of the planner.

**Symptom:** A query took 2.86 s instead of 0.05 s, or raised `22012` for a row that PostgreSQL does not evaluate.

**Cause:** To [keep its source's order](exists-loses-source-order.md), the join did not start with the subquery, so it
looked up no keys. Every set operation counted as ordered.

**Fix:** That change is undone.

**Cost:** The older bug was open again, until its second fix.

**Tests:** `test_exists_restricts_union_all`.
