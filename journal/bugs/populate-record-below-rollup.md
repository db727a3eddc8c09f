# populate_record stores NULL in a NOT NULL domain

**Found by:** an independent model run that tested the clients.

**Symptom:** With `GROUP BY ROLLUP (prices)`, the total row of `jsonb_populate_record(prices, ...)` had NULL in a `NOT NULL` domain, and could be stored.

**Cause:** The binder omitted the test of a field that a constant document lacks if the base was a whole row, which it took for never NULL. Grouping replaces that row later.

**Fix:** A query always tests the base during the execution. The shortcut remains in the clauses without subqueries, which have no grouping.

**Cost:** Such a call in a query has the test of `EXECUTE` that a computed document has.

**Tests:** `test_populate_record_stores_null_in_domain`.
