# Calls in WHERE ran for all rows below grouping

**Found by:** an independent model run that tested the suspected faults.

**Symptom:** `WHERE pg_try_advisory_lock(id) GROUP BY id ORDER BY id LIMIT 1` took every lock. So did `DISTINCT`, a window with keys, and `min`.

**Cause:** These operators read their whole input even if an index provided their order.

**Fix:** The order moves below the calls, as for a plain `ORDER BY`. A sorted aggregate reads one group at a time, and the window extends its partition on demand, as far as PostgreSQL reads. A single `min` or `max` reads the first matching row. Combinations of these operators still read all rows, like PostgreSQL's plans with a sort.

**Cost:** Such queries process one row at a time.

**Tests:** `test_sorted_input_limits_calls`.
