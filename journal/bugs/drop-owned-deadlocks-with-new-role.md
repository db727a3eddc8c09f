# DROP OWNED deadlocked with a transaction that had created a role

**Found by:** an independent model run that tested the fixes of role locks.

**Symptom:** `BEGIN; CREATE ROLE a`, another session's `DROP OWNED BY b` or `REASSIGN OWNED`, and then `GRANT ... TO b` gave 40P01. No release had this bug.

**Cause:** `DROP OWNED` locked the role and then the role list. The other transaction took them in the reverse order.

**Fix:** It no longer locks the role list. The role's lock already excludes grants and `DROP ROLE`.

**Cost:** None.

**Tests:** `test_drop_owned_does_not_wait_for_new_role`.
