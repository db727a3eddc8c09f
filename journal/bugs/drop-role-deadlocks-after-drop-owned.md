# DROP ROLE after DROP OWNED deadlocked with a grant to a new role

**Found by:** an independent model run that tested the fixes of role locks.

**Symptom:** `BEGIN; DROP OWNED BY b; DROP ROLE b` and `BEGIN; CREATE ROLE a; GRANT SELECT ON t TO a` gave 40P01 in 0.6, if `b` had a privilege on `t`.

**Cause:** `DROP ROLE` waited for the role list while the transaction held the entry of `t`. [Locking the list within `DROP OWNED`](drop-owned-deadlocks-with-new-role.md) had deadlocked too,
and locking it first would let any reader of an owned table delay all changes of roles.

**Fix:** `DROP OWNED` and `REASSIGN OWNED` wait for neither kind of lock while they hold the other. If further statements can follow and the role can drop roles, they wait until the list is free,
run, and then try to lock it. If that fails, they are rolled back and start again. After three repetitions they continue without the list.

**Cost:** In a transaction block, these commands wait for open changes of roles and delay later ones, as in 0.5. A repetition sends its notices again.

**Tests:** `test_drop_role_deadlocks_with_grant_to_new_role`, `test_role_change_starts_while_drop_owned_waits`.
