# `CREATE TABLE AS` committed its trigger's writes twice

**Found by:** an independent model run that tested the transaction core.

**Symptom:** It happened if the statement started again, and the trigger had an `EXCEPTION` block. Other statements gave
40001 after a trigger's update by key.

**Cause:** A single-shard request has an undo mark only under a savepoint. `UndoScope` and the savepoint stack shared
one savepoint id, which the end of the block cleared. Other statements had no `UndoScope`.

**Fix:** `UndoScope` has its own id, and each plan with triggers runs in one. That also keeps the session from
remembering a table lock of a trigger's statement that the undo releases.

**Cost:** Each write statement of a trigger leaves an undo mark on its shards.

**Tests:** `test_restart_undoes_writes_and_deferred_events` in tests/integration/commits/test_statement_restarts.py, and
`test_statement_restarts_after_point_write_of_trigger` in tests/integration/keys/test_triggers.py.
