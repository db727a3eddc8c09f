# An undo kept the spilled writes of a statement whose trigger had written first

**Found by:** an independent model run that tested the transaction core.

**Symptom:** A restarted `SET balance = balance + 1` added 2. Rows that `ROLLBACK TO` or a handler had undone committed,
and overwrote another session's update.

**Cause:** The trigger's request has a higher command id than its statement, and made the shard's undo mark. A spill
finds a write's level by the marks' ids, so the statement's own writes got the level before the savepoint.

**Fix:** A request lowers the id of the first mark above its own. That mark's statement has ended, so no rollback can
name it.

**Cost:** None.

**Tests:** `Spills.RollbackUndoesWritesThatFollowATriggersWrites` in tests/simulation/cluster/spill_test.cpp.
