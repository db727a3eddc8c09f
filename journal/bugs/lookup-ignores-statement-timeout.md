# A transaction status lookup ignores statement_timeout

**Found by:** an independent model run that tested clients.

**Symptom:** While the home shard is unavailable, `txid_status` and `tessera_resolve_xact` give 40001 after 3 s instead of 57014
after a shorter timeout.

**Cause:** `fetch_transaction_status` does not observe the session's cancellation.

**Fix:** The lookup runs as a separate task, and the statement stops waiting for it when it is canceled.

**Cost:** Copies of [the recipe of 0.2](recipe-raises-timeout-after-commit.md) report the 57014 as a failed transaction, whereas they
retried the 40001. With a `statement_timeout` below 3 s, that can now happen in a failover, so they had to be updated first.
That cost is [removed](interrupted-resolution-looks-like-abort.md).

**Tests:** `test_lookup_ignores_statement_timeout`.
