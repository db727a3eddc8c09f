# A row lock wait prevented a failback (B52)

**Found by:** the list of known bugs.

**Symptom:** While a statement waited for a row of an idle transaction, the shard did not return to its preferred worker.

**Cause:** A [migration](../../src/transaction/participant/migration/README.md) interrupted only requests whose program had not started.

**Fix:** It also interrupts a row lock wait if the refusal leaves no effect:

- The request is the transaction's first on its shards. The refusal aborts the transaction there, with its writes.
- Or the program waits for the first row that it asks for, and has written nothing. Tentative locks are excluded, because a request that has released one must recheck that row.

If a refused request has written after all, the worker aborts its transaction, so no repetition can meet those writes.

**Cost:** The statement repeats its work and loses its position in the queue. **The bug stays open** for a later statement that has locked other rows, which would need an undo of that request alone.
That was not attempted, nor were running statements, spills and escrow increments.

**Tests:** `test_row_lock_wait_prevents_failback`, three cases of `Migration.Repeat*`, and `Migration.DoesNotRepeatALaterStatementThatHasWritten` with its mutation.
`RandomMigration.AppliesEachWaitingStatementOnce` passed 300 seeds. On real processes, eight clients with nine forms of contended writes kept exact balances through 41 moves.
