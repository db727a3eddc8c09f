# A duplicate that a cascade has rewritten is checked too early

**Found by:** a comparison of the [order of events](../event-order.md) with PostgreSQL.

**Symptom:** A statement inserts a duplicate of a deferrable key, its cascade updates that row, and its trigger defers the key. It gave 23505.

**Cause:** PostgreSQL skips the check of a dead row version, and checks the new version among the cascade's events. A check here has only the key.

**Fix:** Once a referential action has run on a table, the statement's remaining unique checks of that table join the end of the event queue. Every key is still checked.

**Cost:** If the action has changed other rows only, a later trigger can remove a duplicate that PostgreSQL would have refused.

**Tests:** `test_rewritten_duplicate_is_checked_early`.
