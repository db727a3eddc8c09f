# A coordinator that missed an invalidation kept the old table definition

**Found by:** an independent model run that tested schema changes.

**How it showed:** Ten seconds after a pause, a coordinator still truncated parameters to the old type of a
column, and gave 42P01 for a renamed sequence.

**Cause:** Cached tables never expire, because shards reject stale plans. Parameter types and errors on the
coordinator precede that check.

**Fix:** A sender without all acknowledgments stores a new id in the catalog, which the coordinators poll. An
announcement that ends without a withdrawal empties the cache too. If a plan still turns out to be stale and
Parse would now infer other types, the statement fails. Polling at all times kept idle workers and connections
active, which two simulations rejected, so a coordinator polls only while it runs statements and after a
pause.

**Cost:** Three catalog reads a second for each busy coordinator. The first statement after 0.7 s without one
waits for such a read, for at most 50 ms. `ALTER TABLE`, `TRUNCATE` and `DROP TABLE` take 1 s while a
coordinator is unreachable.

**Tests:** `TableLock.CacheFollowsDdl*`, and the reproduction `paused_coordinator_keeps_old_table_definition`.
