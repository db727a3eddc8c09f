# A lookup within a correlated lookup returned NULL

**Found by:** an independent model run that tested queries.

**Symptom:** `(SELECT name FROM cities WHERE id = (SELECT city_id FROM buyers WHERE id = o.buyer_id))` was NULL in
each row if `cities` was large. An `UPDATE` stored that, and a `DELETE` removed the wrong rows. A `LATERAL` item that
used only an enclosing query gave no rows. Release 0.2 does the same.

**Cause:** Such an item needs no other member of its join, so the join order could start with it. Only the right side
of a join got the values of its variables.

**Fix:** A first member with variables is joined to a single empty row. 498 generated queries now have PostgreSQL's
results, with and without distribution.

**Tests:** `test_nested_lookup_returns_null`.
