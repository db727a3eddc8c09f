# A statement that waited for a lock used cached names from before the wait

**Found by:** an independent model run that tested schema changes; the effect on privileges by one that tested
clients.

**How it showed:** 5% of the inserts that waited for `CREATE OR REPLACE VIEW` went to the retired table, and
were lost. Waiters also used a shadowed table, the range of a restarted sequence, or a revoked privilege.

**Cause:** A commit releases its locks before it invalidates the caches, and the waiter trusted its cache.

**Fix:** After a lock that was not on the fast path, the transaction ignores older cache entries
(`AccessShareLocks::record_wait`). The withdrawal of an announcement carries the changed keys, so the fast
path returns only with a current cache. Every path resolves, locks, and resolves again if the cache has
changed meanwhile (`lock_resolved_relations`), and a query is authorized last. Invalidating before the commit
was rejected from the code: it costs a broadcast, and fails when that message is lost.

**Cost:** A transaction that has waited reads each catalog entry once more, and does not use the plan cache.

**Tests:** `TableLock.WaiterSeesAReplacedViewBeforeItsInvalidation`, `tests/isolation/test_lock_waits.py`,
`tests/integration/locks/test_lock_wait_results.py`, and the reproductions `insert_through_replaced_view_is_lost`,
`select_after_view_lock_sees_partial_migration`, `insert_after_lock_wait_writes_to_shadowed_table` and
`insert_after_identity_restart_uses_old_range`.
