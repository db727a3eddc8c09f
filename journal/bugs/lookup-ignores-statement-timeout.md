# A transaction status lookup ignores statement_timeout

**Found by:** an independent model run that tested clients.

**Symptom:** While the home shard is unavailable, `txid_status` and `tessera_resolve_xact` give 40001 after 3 s instead of 57014
after a shorter timeout.

**Cause:** `fetch_transaction_status` does not observe the session's cancellation.

**Fix:** None was attempted. Copies of [the earlier recipe](recipe-raises-timeout-after-commit.md) would report the 57014
as a failed transaction in every failover, whereas they retry the 40001.

**Tests:** `test_lookup_ignores_statement_timeout`, an expected failure.
