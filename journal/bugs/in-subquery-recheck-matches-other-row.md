# A recheck matched another row of an IN subquery

**Found by:** an independent model run that compared schedules of two sessions with PostgreSQL 15.

**Symptom:** One transaction gave an order another item and raised that item's price to 99. A waiting READ COMMITTED
`DELETE ... WHERE item IN (SELECT id FROM prices WHERE price < 50)` then deleted the order, which PostgreSQL keeps.
`UPDATE` and `FOR UPDATE` did the same.

**Cause:** The worker tested the row's newest version against the subquery's whole result at the old snapshot.
PostgreSQL plans such a condition as a join, and tests only the subquery row that matched before the wait.

**Fix:** An updated row is skipped if the left operand of such a conjunct has another value. If the operand uses
several locked tables, a change of its columns repeats the statement. `NOT IN` and an `IN` under `OR` still use the
whole result, as in PostgreSQL.

**Cost:** A copy of each concurrently updated row. With an operand over several locked tables, a cursor gets 40001.

**Tests:** The `in_` cases of `test_result_after_lock_wait`.
