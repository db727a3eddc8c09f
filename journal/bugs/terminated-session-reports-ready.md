# A terminated session reported that it was ready

**Found by:** an independent model run that tested clients and application transactions.

**Symptom:** After `pg_terminate_backend`, a running statement got `ERROR` and ReadyForQuery before `FATAL`. pgx took the connection for usable.

**Cause:** The protocol layer sent every error of a statement as `ERROR`.

**Fix:** The error that ends the session is sent as `FATAL`, and is the last message.

**Cost:** None.

**Tests:** `test_terminated_statement_gets_no_ready_message`.
