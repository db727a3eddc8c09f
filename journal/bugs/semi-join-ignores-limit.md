# A semi-join under `LIMIT` ran its whole pass

**Found by:** An independent model run that tested recent fixes of the planner.

**Symptom:** `WHERE EXISTS` with an inequality and `LIMIT 1`, over 5,000 and 200,000 rows, took over 10 s instead of 0.06 s.
With an unbounded recursive subquery, it did not end.

**Cause:** To [keep its source's order](exists-loses-source-order.md), the join output its matches only at the end of a pass.

**Fix:** That change is undone.

**Cost:** The older bug was open again, until its second fix.

**Tests:** `test_semi_join_stops_at_limit`.
