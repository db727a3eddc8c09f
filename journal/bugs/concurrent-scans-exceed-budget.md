# The statements of very many sessions exceed the memory budget

**Found by:** an independent model run that tested clients.

**Symptom:** With budgets of 512 MiB, 1,000 simultaneous scans took workers to about 1,000 MiB, and 2,000 sessions with
`FOR UPDATE SKIP LOCKED LIMIT 1` took a coordinator to 1,102 MiB.

**Cause:** By reading, a worker charges a stream's batches only after it has produced them, and does not limit the number of
streams. The coordinator's cause is unknown.

**Fix:** None was attempted.

**Tests:** `test_concurrent_scans_exceed_worker_budget`, an expected failure.
