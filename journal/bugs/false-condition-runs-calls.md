# A function in FROM ran although WHERE was false

**Found by:** an independent model run that tested routines.

**Symptom:** `SELECT * FROM charge(...) WHERE NOT EXISTS (...)` returned no row, but charged. So did joins, `UPDATE ... FROM` and calls in other conditions.

**Cause:** A condition that does not depend on the rows was an ordinary filter above them. PostgreSQL tests it once, before it reads any.

**Fix:** Above a source with side effects, such conditions become a limit of 0 or none, and `LIMIT 0` does not read its input.

**Difference:** In a `LATERAL` subquery, a condition on the outer row alone is such a guard too. PostgreSQL may flatten the subquery and make the call first.

**Test:** `test_false_condition_guards_calls`.
