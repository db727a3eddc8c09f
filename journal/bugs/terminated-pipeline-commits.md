# A session that was terminated within a pipeline kept its locks, and committed

Found by an independent model run that tested clients.

**Symptom.** `pg_terminate_backend` returned true for a session between Flush and Sync. The session kept its locks, and its Sync committed.

**Cause.** `terminate_session` handled only a session after ReadyForQuery or in a statement, and Sync did not test for a termination.

**Fix.** A termination interrupts the protocol layer's wait for the next message, which ends the connection with 57P01. A Sync that has already arrived fails.

**Cost.** None.

**Test.** `test_terminated_session_keeps_locks_and_commits` in tests/integration/protocol/test_pipelines.py.
