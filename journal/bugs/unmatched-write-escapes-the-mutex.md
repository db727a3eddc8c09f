# A write that matched no row escaped the mutex of an increment

**Found by:** an independent test of [claims](../ledger-claims.md), before their release. It held a claim in one transaction, ran about 160 statements after an increment
of the same row in another, and examined those that did not wait.

**How it showed:** Two non-interactive transactions incremented one row as a mutex, and the first then inserted a row.

1. The second ran `UPDATE ... SET n = n + <volatile expression>` on the new row, got `UPDATE 0`, and committed. In PostgreSQL it waits for the mutex and updates the row.
2. The second ran `INSERT ... VALUES (choose_id())`, whose function incremented, updated the new row, and chose the key by `FOUND`. It got 23505, which the mutex excludes.

**Cause:** 1. Such an increment is a compound plan, whose writes an operator reports. It was also a point plan, which runs without operators.
2. An error directly after an unmatched write causes no rerun, because the window can move to that write's snapshot. The next user statement ends that exception,
but the remaining writes and foreign key checks of the calling statement did not, although their errors come from a later state.

**Fix:** A compound plan with a keyed write is no point plan. A routine that returns to a locking plan or to an event queue after an unmatched write depends on the order.

**Tests:** `test_unmatched_write_has_the_mutex`.
