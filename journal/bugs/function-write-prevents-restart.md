# A function's write kept its statement from starting again

**Found by:** an earlier test of functions in `RETURNING`.

**Symptom:** An `UPDATE` or `DELETE` gave 40001 or 40P01 after a wait for a row that moved to another shard.

**Cause:** A function's single-shard writes had no undo marks, and the undo kept its deferred events.

**Fix:** A locking plan with volatile functions runs in an `UndoScope`, like one with triggers, and restores the
deferred events. Commands, cursors and notices still forbid the restart. A query without locks of its own has no such
scope, because that would prevent speculation.

**Cost:** Each write statement of such a function leaves an undo mark on its shards. A restart repeats the function's
calls of `nextval`, which leaves gaps.

**Tests:** `test_write_in_returning_function_prevents_restart` in tests/integration/queries/test_functions.py, and
tests/sql/test_random_nested_statements.py.
