# SERIALIZABLE missed an insert beside a concurrent drop of an index

**Found by:** an independent model run that tested transactions.

**Symptom:** A transaction found a seat free through an index. During `DROP INDEX CONCURRENTLY` or `REINDEX CONCURRENTLY`,
another one found it free too. Both booked it and committed.

**Cause:** The first had read only a range of the old index. Writers stop inserting entries one step before the shards drop
that index, so the range validated as unchanged.

**Fix:** The first step of the removal gives the index a version on the shards that readers accept and the validation
rejects. Each wait for writers also waits for transactions that have already validated.

After the drop, the same reader got 23505 instead of 40001 for a duplicate, because the check that decides this took every
missing relation for the transaction's own. It now looks for the lock of a creator.

A transaction that read a relation of its own, and rolled its creation back to a savepoint, got 40001 at each `COMMIT` of a write.
Reads of created relations are no longer recorded. Such a relation never has other transactions' rows, because SERIALIZABLE cannot
rewrite or index an existing table.

**Cost:** Such a reader gets 40001 from the first step on, instead of from the last.

**Tests:** tests/integration/snapshots/test_serializable_index_drops.py.
