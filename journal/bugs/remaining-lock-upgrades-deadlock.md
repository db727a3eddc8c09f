# Further lock upgrades gave 40P01

**Found by:** an independent model run that tested the fixes of locks and cursors.

**Symptom:** A key change through `ON CONFLICT`, `nextval` or a generated column deadlocked with a `KEY SHARE` holder
that then updated the row. So did a writer's `ACCESS EXCLUSIVE` request beside a waiting foreign key, `SHARE` lock, or
index build that followed other DDL. Release 0.2 does the same.

**Cause:** Those key changes took the weaker row lock first. `LOCK TABLE` and `CREATE TABLE` lacked the [undoable
wait](lock-upgrade-deadlocks-with-index-build.md) of an index build. After earlier DDL, which includes locking a
foreign key's own table, that wait ranked as DDL and was never the victim.

**Fix:** An update predicts generated keys too, an upsert predicts its key change from the unlocked row, and a
volatile value for a key column takes the stronger lock. Both table statements use the undoable wait, which is a
preferred victim once in a transaction with DDL. For a value with `COALESCE` or `CASE`, the lock
[depends on the row](conditional-key-value-deadlocks.md):
an independent model run found that the stronger one gave 40P01 when the key stayed unchanged.

**Cost:** An upsert that assigns a key column reads its conflicting row twice. `LOCK TABLE` in the modes from `SHARE`
to `EXCLUSIVE`, and `CREATE TABLE` for each foreign key, take further round trips.

**Tests:** `test_lock_wait_ends_without_error` in tests/integration/locks/test_lock_upgrades.py.
