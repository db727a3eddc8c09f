# A concurrent index build made rows look locked

**Found by:** an independent model run that reviewed recent shortcuts.

**How it showed:** During `CREATE INDEX CONCURRENTLY` or `REINDEX CONCURRENTLY`, `SKIP LOCKED` omitted rows that no
client had locked, and `NOWAIT` gave 55P03.

**Cause:** The backfill takes ordinary `FOR SHARE` locks.

**Fix:** Its transactions mark their locks as internal. A request that would not wait does wait for those, for up to
[1 s](skip-locked-waits-for-blocked-index-build.md).

**Cost:** Such a request can wait for one batch of up to 4,096 rows.

**Tests:** `test_concurrent_index_build_hides_unlocked_rows`.
