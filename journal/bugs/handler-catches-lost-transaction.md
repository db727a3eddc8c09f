# A handler and `ROLLBACK TO` recovered a transaction that a failover had lost

**Found by:** an independent model run that tested the transaction core.

**Symptom:** A retry loop in a routine never ended. `COMMIT` still failed.

**Cause:** The rollback went only to the shards with a locking request since the savepoint.

**Fix:** It also goes to the participants on which a read has failed, and to those with a new epoch.

**Cost:** None.

**Tests:** `HandlerDoesNotCatchTheReadOfALostTransaction` and `SavepointDoesNotOutliveAFailover` in
tests/simulation/cluster/routine_rollback_test.cpp.
