# A change of a type did not wait for the readers of its tables

**Found by:** An independent model run that tested drivers.

**Symptom:** `ADD ATTRIBUTE` rewrote a table under an open cursor, whose next `FETCH` gave 40001. `CREATE TABLE ... LIKE`
gave 42704 after it had waited for the rename of a type.

**Cause:** `update_user` did not exclude readers. `LIKE` locked the types by the names in a descriptor from before the wait.

**Fix:** A change of a domain or composite type takes `ACCESS EXCLUSIVE` on each table. `LIKE` locks the types and functions by
OID, and then reads its source again.

**Cost:** Such a change now waits for open readers, as the manual says. Changes of enums still do not.

**Tests:** `test_type_change_ignores_readers`, `test_like_uses_old_type_name`.
