# A function in ON CONFLICT runs before the subquery in its argument

**Found by:** an independent model run that tested random combinations of statements and stored functions.

**Symptom:** In an upsert with a volatile call, such as that of a `serial` column, `SET tier = f(7 IN (SELECT ... g()))` stored `f(false)`. With a scalar subquery, the coordinator crashed.

**Cause:** Such a subquery runs after each input row. The enclosing call became a subquery that runs at the start of the statement, and read a result that did not exist yet.

**Fix:** A call that uses such a result joins the subqueries that follow each input row.

**Cost:** It runs once for each inserted row.

**Tests:** `test_upsert_passes_subquery_to_function`.
