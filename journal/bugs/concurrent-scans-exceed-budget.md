# The statements of very many sessions exceed the memory budget

**Found by:** an independent model run that tested clients.

**Symptom:** With budgets of 512 MiB, 1,000 simultaneous scans took workers to about 1,000 MiB, and 2,000 sessions with
`FOR UPDATE SKIP LOCKED LIMIT 1` took a coordinator to 1,102 MiB.

**Cause:** By reading, a worker charges a stream's batches only after it has produced them, and does not limit the number of
streams. The coordinator's cause is unknown.

**Fix:** Before a scan without locks exceeds a batch of 8 KiB, it reserves 2 MiB. If less than three eighths of the pool would
stay free, it keeps returning such small batches. With 600 scans and a budget of 256 MiB, a worker peaked at 115 to 153 MiB in
three runs, against 555 MiB in one run of 0.3. A reservation of 1.5 MiB gave 244 MiB in one run. Two hundred open cursors no longer get 53200.

**Cost:** With little free memory, a scan needs up to 32 times as many round trips.

**Still open:** Small batches are not charged. A scan's buffer of stored rows still grows to 256 KiB as the client fetches more.
Scans that lock, sort or join keep their large batches. With budgets of 256 MiB and 850 to 900 sessions, joins took a worker to 756 MiB,
sorts took the coordinator to 342 to 431 MiB, and an ordered `SKIP LOCKED` took it to 344 MiB. Two attempts were measured once each and removed:

| Attempt | The worker's peak for joins |
|---|---|
| Scans fetch 64 rows while less than a quarter of the pool is free | 759 MiB, probably because the first fetches precede every charge |
| Each scan with a large fetch also reserves 768 KiB | 406 MiB, and no gain on the coordinator. It makes other statements spill earlier |

The rest is probably the uncharged first 256 KiB of each hash table and batch. A fix needs a limit on the fragments that run at once.

**Tests:** `test_concurrent_scans_exceed_worker_budget`, whose case `join` is an expected failure, and `test_small_batches_return_all_rows`.
