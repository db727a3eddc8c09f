# A window function's argument evaluates an equal volatile key again

**Found by:** An independent model run that tested recent fixes of the planner.

**Symptom:** Over four rows, `lag(nextval('s')) OVER (ORDER BY nextval('s'))` gives NULL, 5, 6, 7 instead of NULL, 1, 2, 3.
A second equal output gets its own value too, and two shared keys run in key order instead of select list order.

**Cause:** `compute_volatile_window_keys` shares a key only with equal keys and the first equal output.

**Fix:** One projection computes the distinct volatile keys, and their columns replace all equal subexpressions
([evaluation-order](../evaluation-order.md)).

**Tests:** `test_window_argument_shares_volatile_key`.
