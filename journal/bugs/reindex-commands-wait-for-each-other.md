# Two REINDEX commands wait for each other's cursors

**Found by:** an independent model run that tested [the wait for cursors](reindex-fails-cursor.md). No release has the bug.

**Symptom:** Two transactions each used an ordered cursor on one table and ran `REINDEX` on the other's. Both waited until `statement_timeout`.

**Cause:** The wait is a poll, which neither the deadlock detector nor the other poll sees. Its earlier callers could not run in a transaction block.

**Fix:** Every member of such a cycle has a cursor of its own and runs a statement. A waiter with a cursor therefore treats a reader that keeps running a statement like one that keeps waiting for a lock, and omits it.

**Cost:** That reader's next `FETCH` can give 40001, as in 0.7. PostgreSQL gives one member of a cycle 40P01.

**Tests:** `test_reindex_commands_do_not_wait_for_each_other`.
