# After a lock wait, a statement by a global unique key acted on a row inserted after it began

**Found by:** an independent model run that tested lookups by a global unique key.

**Symptom:** One transaction deleted a row and inserted another with the same unique key. A READ COMMITTED `UPDATE`,
`DELETE` or `FOR UPDATE` by that key waited for it, and then affected the new row. PostgreSQL affects none.

**Cause:** `GlobalLookupOperator` read the entry and the row at two snapshots. It took any empty result for a row that
had moved in between, and ran the fragment again at a new snapshot, even if the first run had skipped a deleted row.

**Fix:** A fragment that takes locks runs once. The operator first takes a snapshot on the shards of the entry and the
row, and reads the entry again. Only if the row has moved does it take a snapshot on all shards.

**Cost:** Three more round trips for each such statement, including the check of a foreign key that references a global
key. On a loaded machine, the median of 400 such updates was 1.8 and 2.7 ms in two runs before, and 2.6 and 2.7 ms after.

**Tests:** `test_waiter_writes_reinserted_row`. `test_waiter_finds_relocated_row` checks that a moved row is still found.
