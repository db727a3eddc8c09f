# Row locks outlived the `ROLLBACK` of a procedure

**Found by:** an independent model run that tested the transaction core.

**Symptom:** After the `CALL` had returned, `SKIP LOCKED` omitted rows and `NOWAIT` gave 55P03.

**Cause:** Only a client's `ROLLBACK` waited for the shards.

**Fix:** That of a routine waits too.

**Cost:** One round trip for each such `ROLLBACK`.

**Tests:** `ProcedureWaitsForTheReleaseOfItsLocks` in tests/simulation/cluster/routine_rollback_test.cpp.
