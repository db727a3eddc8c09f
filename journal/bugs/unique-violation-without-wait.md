# An INSERT does not wait for the writer of a row with its unique key

**Found by:** an independent model run that compared schedules of two sessions with PostgreSQL 15.

**Symptom:** An open transaction has updated other columns of a row. An `INSERT` of that row's secondary unique key gives
23505 at once. PostgreSQL waits, and succeeds if the transaction goes on to delete the row. The result equals the
serial order in which the `INSERT` runs first, so no data is wrong.

**Cause:** The check sees only the index entry, which an update of other columns does not lock.

**Designs examined:**

- Wait for the row after the conflict. The inserter must first release the entry's lock, or it deadlocks with the
  deletion. The only wait for a row's writers, `find_conflicting_row`, gives 40001 instead of 23505 under REPEATABLE READ.
  A global index entry names only the row's shard, so it needs a further request and a repetition of the entry's insertion.
- Lock all unique entries in each update. With a global index, updates of one shard would become distributed transactions.

**Fix:** The first design. After a conflict, the inserter releases the entry, takes and releases a `SHARE` lock of the row if
another transaction has written it, and tries once more. A loop would never end on a row that always has a writer.

**Cost:** None without a conflict. A violation of a global key takes two more round trips.

**Limit:** Escrow and speculative increments do not count as writes here, as for the primary key.

**Tests:** `test_unique_violation_without_wait` and the scenarios in `unique_indexes.txt`.
