# A rollback undid the SET CONSTRAINTS of a released savepoint

**Found by:** an independent model run that tested savepoints.

**Symptom:** After `SAVEPOINT a; SAVEPOINT b; SET CONSTRAINTS ALL DEFERRED; RELEASE b; ROLLBACK TO a`, the keys were
immediate. PostgreSQL keeps them deferred.

**Cause:** Each savepoint had a copy of the modes.

**Fix:** The first `SET CONSTRAINTS` in a savepoint saves them, and a release discards that copy.

**Cost:** None.

**Tests:** `test_outer_rollback_keeps_released_set_constraints`.
