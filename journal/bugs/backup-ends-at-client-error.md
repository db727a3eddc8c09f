# A backup lacked rows after a failed allocation

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** Under `ulimit -v`, a backup lacked a row of 30 MB and all later rows of that shard. It and `--verify-only` exited with 0.

**Cause:** `PQgetCopyData` returns -1 at the end and -2 for an error, and both counted as the end. libpq stays in the copy after its own errors, and that status was accepted.
The results of `PQputCopyData` were ignored too.

**Fix:** Each result is checked, and a copy must end with a completed command.

**Test:** `test_backup_fails_if_the_client_cannot_read_a_row`.
