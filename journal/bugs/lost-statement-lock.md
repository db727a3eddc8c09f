# After a failover, a write missed the rows of a SHARE holder (K6)

**Found by:** the list of known bugs, and reproduced by an independent model run that tested that list.

**How it showed:** A `DELETE` removed a row that the holder had counted, but not the row that the holder had
added.

**Cause:** `LOCK TABLE` waits for running statements through an advisory lock, and a committing request that
is in flight cannot notice its loss.

**Fix:** After that wait, `LOCK TABLE` asks all coordinators again. A statement that still runs gets a new
lock, and the wait repeats.

**Cost:** One more broadcast for `LOCK TABLE` from `SHARE` to `EXCLUSIVE`.

**Tests:** The reproduction `failover_lets_write_miss_share_holder`, and `TableLock.ShareWaitsForAWriteWhoseStatementLockIsLost` in CI.
