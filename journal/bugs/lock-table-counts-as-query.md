# LOCK TABLE counted as the first query of its transaction

**Found by:** independent model runs that tested schema changes and commits.

**How it showed:** After it, `SELECT now()` did not fix a `REPEATABLE READ` snapshot, and `SET TRANSACTION`
gave 25001. `PREPARE` and `EXPLAIN` fixed no snapshot either.

**Cause:** One flag meant both that the transaction had sent a request and that it had a snapshot.

**Fix:** A query tests for the snapshot itself, `PREPARE` and `EXPLAIN` take it, and `LOCK TABLE` leaves the
modes changeable.

**Cost:** None.

**Tests:** `test_planning_fixes_repeatable_read_snapshot`, and the reproductions
`lock_table_delays_repeatable_read_snapshot`, `repeatable_read_snapshot_is_late_after_lock_table` and
`isolation_level_after_lock_table`.
