# Open transactions prevented a failback (K34)

**Found by:** an independent model run of the [fault suite](../fault-suite.md), with seeds 92101 and 94106.

**Symptom:** A primary did not return while some transaction on its shard always lasted another 1.4 s. In the suite, DDL waited for a backup's table lock for up to a minute.

**Cause:** An open transaction existed only in its primary's memory. A failback may neither abort it (REP-5) nor pause the next ones for 2 s (P4),
so [longer drains](drains-never-succeed.md) could not help.

**Fix:** After 2 s, a failback [migrates the open transactions](../../src/transaction/participant/migration/README.md) through the log, with their locks, writes,
savepoints and loads. Requests that wait for a table lock or an advisory lock are refused and sent again. Nothing changes a transaction while the log lists it, so
any primary may restore it, and a failed migration is an ordinary failover. Moves and handovers still abort such transactions at their deadline, as the manual says.

**Cost:** A new kind of log entry. An interrupted lock wait loses its position in the queue, and its `lock_timeout` starts again. After each change of a primary, a coordinator
loop with transactions on that shard sends one more request. If a coordinator dies during the cutover, its locks remain for 3 s.

**Still open:** A failback waits for transactions that cannot migrate: those with a running statement or a row lock wait, a spill or escrow increments. Overlapping ones still prevent it.
Their state is in coroutine frames or shared between transactions, and this fix did not try to encode it.

**Tests:** `test_overlapping_long_transactions_prevent_failback`, `Migration.*` and `RandomMigration.*`. `test_row_lock_wait_prevents_failback` is an expected failure.
