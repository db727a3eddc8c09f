# A row lock wait prevents a failback (B52, open)

**Found by:** the list of known bugs.

**Symptom:** While a statement waits for a row of an idle transaction, the shard does not return to its preferred worker.

**Cause:** A [migration](../../src/transaction/participant/migration/README.md) interrupts only requests whose program has not started.

**Failed attempt:** 3d8811ce also interrupted and repeated a request that was its transaction's first on the shard, or had locked no row yet. Balances stayed exact,
but an independent model run found that a failback then aborted transactions, which REP-5 forbids and a late failback does not:

- A refused first request released its other rows. The next waiter got one and overtook it, which gave 40001 or 40P01.
- A multi-row `INSERT` with a global index or a deferrable key had already sent a batch, so it could not be repeated, and got 40001.

That part is undone. A fix must carry the lock queues and the statement's position through the log.

**Tests:** `test_row_lock_wait_prevents_failback`, an expected failure. `Migration.DoesNotRepeatALaterStatementThatHasWritten` and `RandomMigration.AppliesEachWaitingStatementOnce` guard another attempt.
