# An INSERT does not wait for the writer of a row with its unique key

**Status:** open.

**Found by:** an independent model run that compared schedules of two sessions with PostgreSQL 15.

**Symptom:** An open transaction has updated other columns of a row. An `INSERT` of that row's secondary unique key gives
23505 at once. PostgreSQL waits, and succeeds if the transaction goes on to delete the row. The result equals the
serial order in which the `INSERT` runs first, so no data is wrong.

**Cause:** The check sees only the index entry, which an update of other columns does not lock.

**Designs examined, none implemented:**

- Wait for the row after the conflict. The inserter must first release the entry's lock, or it deadlocks with the
  deletion. The only wait for a row's writers, `find_conflicting_row`, gives 40001 instead of 23505 under REPEATABLE READ.
  A global index entry names only the row's shard, so it needs a further request and a repetition of the entry's insertion.
- Lock all unique entries in each update. With a global index, updates of one shard would become distributed transactions.

**Tests:** `test_unique_violation_without_wait`, an expected failure.
