# A first query that failed in binding fixed no snapshot

**Found by:** an independent model run that compared schedules of two sessions with PostgreSQL 15.

**Symptom:** The first query of a REPEATABLE READ transaction gave 42703 under a savepoint. After `ROLLBACK TO`, the
transaction saw a later commit, which PostgreSQL hides. Its snapshot was consistent.

**Cause:** A query took the snapshot only after its compilation.

**Fix:** With a savepoint, the first query takes it before. Without one, the error ends the transaction.

**Tests:** `test_failed_statement_fixes_no_snapshot`.

Since the fix, a first query under a savepoint gets 40001 if it waits for a `TRUNCATE`, which ISO-9 permits.
