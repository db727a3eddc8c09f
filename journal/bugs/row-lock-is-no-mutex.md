# By default, a row lock did not order work on other connections

**Found by:** an independent model run that tested the transaction core (K8). The model run that fixed it found the same
for early release.

**How it showed:** 16 clients used `UPDATE ... SET n = n + 1` as a mutex for work on a second connection, and kept about
380 of 1,600 deposits. With early release alone, the next holder's `UPDATE` returns while the previous holder's
`PREPARE` is still on its way to another shard, where any other connection reads the old row. The simulation shows that
with one delayed link. 1,440 such rounds on real processes without a delay did not hit it.

**Cause:** Speculation and early release let an `UPDATE` return before the previous writer has ended. They hide that
from the transaction's own statements, but the server cannot see other work.

**Fix:** Both need `speculative_increments = true` on the table. A table stored by 0.2 without the option therefore has
neither. An `UPDATE` whose request also commits still starts from a provisional version, because its client never holds
the lock. The simulations and fault workloads set the option, so that they keep testing both mechanisms.

**Cost:** Hot rows of tables without the option or escrow columns hold their lock through the commit's log syncs.
[Performance](../../docs/performance.md) has the figures.

**Tests:** `test_hot_row_update_is_no_mutex_by_default`,
`DefaultRowLock.IsGrantedOnlyWhenOtherSessionsSeeThePreviousHolder`, and the mutation
`default_table_releases_locks_early`.
