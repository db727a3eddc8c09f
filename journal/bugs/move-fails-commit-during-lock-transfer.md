# A move failed a commit during the transfer of a table lock

**Found by:** an independent model run that checked client histories.

**Symptom:** During a move, a `COMMIT` gave 40001 "shard N lost a lock of the session", without any fault.

**Cause:** Another session's DDL had started to transfer the reader's `ACCESS SHARE` lock to a draining shard. The commit
required that lock there, although the shard had refused the request.

**Fix:** The commit includes only the locks that have been granted. The DDL learns of such a commit as of one that precedes
the transfer, because a coordinator now looks for committing readers after its transfers.

**Cost:** None.

**Tests:** `Cutover.CommitIgnoresALockTransferThatADrainHasRefused`.
