# An idle coordinator lost a cancel request

**Found by:** the list of known bugs.

**Symptom:** A statement kept running if the cancel request arrived in its first round trip, after a second without statements.

**Cause:** Such a `Query` or `Parse` first waits up to 50 ms for a poll of lost invalidations. That wait had no `StatementScope`, outside of which a session ignores cancellations.

**Fix:** The wait has a scope. It starts no `statement_timeout`, so that a `RESET` of a tiny timeout still succeeds.

**Cost:** None.

**Tests:** `test_idle_coordinator_loses_cancel_request`.
