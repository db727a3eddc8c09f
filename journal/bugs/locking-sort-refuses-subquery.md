# FOR UPDATE with ORDER BY refuses a subquery with side effects

**Found by:** the list of known bugs (W13).

**Symptom:** `SELECT id, (SELECT nextval('s') + id) FROM items ORDER BY id FOR UPDATE` gave 0A000.

**Cause:** PostgreSQL runs such a subquery before its sort. A locking query computes its outputs after the sort and the lock.

**Failed attempt:** ddfc3677 accepted a query over one table if an index provides the order or all rows are read. It assumed that no row is skipped at its lock.
An independent model run that tested it found wrong answers: with a subquery that updates the row, `LIMIT 2` returned and updated two rows, where PostgreSQL returns none and updates four.
The refusal is restored. A direct call [has the same difference](call-follows-row-lock.md).

**Tests:** `test_ordered_calls_are_refused` is an expected failure. `test_unsupported_call_order_is_rejected` checks the refusal.
