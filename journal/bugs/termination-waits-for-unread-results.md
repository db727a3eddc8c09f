# A terminated session kept its locks while its client did not read

**Found by:** an independent model run that tested clients.

**Symptom:** `pg_terminate_backend` returned true, but a session with unread results of pipelined queries kept its
advisory locks.

**Cause:** The termination of an idle session ended only the wait for input, and `dispatch_messages` was waiting to
write.

**Fix:** `ClientChannel::begin_close` ends that wait too. The remaining output gets the close timeout.

**Cost:** None.

**Tests:** `test_termination_waits_for_unread_results`.
