# The retry recipe of 0.2 took an interrupted lookup for an abort

**Found by:** a review of the costs of [cancelable lookups](lookup-ignores-statement-timeout.md) (B19).

**Symptom:** With a `statement_timeout` below 3 s and an unavailable home shard, `tessera_resolve_xact` gave 57014. A copy of the recipe of 0.2 raises that error, which
means "not committed", so its caller could pay twice. Release 0.2 gave 40001 there, which the recipe retries.

**Cause:** The lookup reported the statement's cancellation unchanged.

**Fix:** `tessera_resolve_xact` still stops waiting at once, but gives 40001. Both recipes repeat the lookup after it. 08007 was rejected, because its id would
seem to name the caller's own transaction. `pg_xact_status`, which no recipe calls, keeps PostgreSQL's 57014.

**Cost:** A loop that retries 40001 calls the function again after a cancel request.

**Limit:** As in 0.2, the old recipe still raises an error from before the lookup's wait, such as a timeout while the role's rights are loaded. Only
the [current recipe](recipe-raises-timeout-after-commit.md) handles those.

**Tests:** `test_interrupted_resolution_is_retryable`.
