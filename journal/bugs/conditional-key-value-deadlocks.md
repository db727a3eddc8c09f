# A key value with COALESCE and nextval gave 40P01

**Found by:** an independent model run that tested the fixes of row locks and key dependencies.

**Symptom:** `SET code = coalesce(prefix, '') || nextval('s')` on a unique column waited for a `KEY SHARE` holder, and
deadlocked when that one updated the row. So did `coalesce(code, nextval('s'))` on NULL, and a plain key change beside
a `nextval` for another column.

**Cause:** A row is locked before a session function runs for it. The planner chose one lock mode for all rows, and the
weaker one for any value with `COALESCE` or `CASE`.

**Fix:** The planner derives a condition without side effects that holds if a key's value differs or comes from a
volatile call. The worker evaluates it for each row to choose the mode.

**Later:** The prediction cannot evaluate a subquery or a volatile condition. If one of them decides whether the key
changes, an `UPDATE` with a session function still starts with the weaker lock, as in release 0.2. The stronger lock
for every volatile value was tried, and gave `40P01` when the key stayed unchanged.

**Cost:** One more condition for each such row, and an optional field in plan fragments. A worker of release 0.2
ignores the field and starts with the weaker lock.

**Tests:** `test_conditional_key_value_deadlocks`, `test_preserved_key_takes_weaker_lock`, and
`test_unpredictable_key_value_deadlocks`.

Generated keys, and changes between equal values such as 1.0 and 1.00, were mispredicted too (`test_unpredicted_key_change_deadlocks`).
All of these pass since the `UPDATE` [corrects its lock](../row-identity.md#the-lock-mode-of-an-update).
