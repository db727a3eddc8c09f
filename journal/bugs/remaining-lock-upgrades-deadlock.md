# Further lock upgrades give 40P01

**Found by:** an independent model run that tested the fixes of locks and cursors.

**Symptom:** A key change through `ON CONFLICT`, `nextval` or a generated column deadlocks with a `KEY SHARE`
holder that then updates the row. So does a writer's `ACCESS EXCLUSIVE` request beside a waiting foreign key,
`SHARE` lock, or index build that follows other DDL. Release 0.2 does the same.

**Cause:** By reading, those key changes take the weaker row lock first. The cause for tables is not determined.

**Fix:** Open, not attempted.

**Tests:** `test_lock_wait_ends_without_error` in tests/reproductions/concurrency, with expected failures.
