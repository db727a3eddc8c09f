# A join still gave one key different rows of some subqueries

**Found by:** An independent model run that tested recent fixes of the planner.

**Symptom:** With `(SELECT random() + id)` in a joined subquery, one key got several values. So it did with `min`, `max` or
`GROUP BY` over equal values with different text, such as 1.0 and 1.00, or citext.

**Cause:** The [test for repeatable rows](join-reevaluates-subquery.md) examined neither correlated subqueries nor types.

**Fix:** It rejects volatile correlated subqueries, and `min`, `max`, `GROUP BY` and `DISTINCT` over a type whose equal values
can differ. `numeric(p, s)` and `char(n)` have one form for each value.

**Cost:** With more than 8,192 left rows, such a subquery is computed for all keys.

**Tests:** `test_join_reevaluates_subquery`.
