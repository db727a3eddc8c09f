# SKIP LOCKED skipped a row of a transaction that had rolled back

**Found by:** an independent model run that recorded speculation under faults, once in 47 histories. Another run then showed it in 6 of 18 calls beside a failback, and in all with a slow controller.

**Symptom:** during a move or failback, `FOR UPDATE SKIP LOCKED` omitted a row, and `NOWAIT` could fail, although its only holder had already rolled back.

**Cause:** the holder's locks had migrated to the new primary, and the next request got there before the abort. Three paths let the session continue too early:

- It waited for a forwarded abort for only 200 ms, and an appointment can take longer.
- It did not wait at all if its map already named the new primary, because it took that for a failover.
- The second run of a speculating transaction began without any wait. That is the form that both runs saw.

**Fix:** an abort also goes to the current primary if that differs, and the session waits for it. After a reported migration it waits for up to 3 s. A second run waits like a client after an error.
That wait at first ignored cancel requests, which an independent model run found (`HiddenSpeculation.CancellationBetweenTwoRunsEndsTheCall`).

**Cost:** a `ROLLBACK` or an error lasts until the end of a migration. A second run starts one round trip later.

**Tests:** `MigrationAbort.NextTransactionDoesNotSkipTheRow`. Without the fix, 57 of 100 seeds fail. It covers the first two paths. The script for the third now skips no row in 18 calls.
