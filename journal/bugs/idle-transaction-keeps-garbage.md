# An idle READ COMMITTED transaction kept all garbage

**Found by:** an independent model run that tested storage.

**Symptom:** After `BEGIN` and a `SELECT`, an idle session kept every deleted row of the cluster, also against `VACUUM FULL`.

**Cause:** The first statement's snapshot was registered until the transaction ended, at every isolation level.

**Fix:** A session that becomes idle without a cursor or an unfinished portal releases the snapshots of its statements.

**Cost:** None.

**Tests:** `TransactionResources.IdleTransactionKeepsGarbageOnlyForASnapshot`.
