# DROP ROLE after DROP OWNED deadlocked with a grant to a new role

**Found by:** an independent model run that tested the fixes of role locks.

**Symptom:** `BEGIN; DROP OWNED BY b; DROP ROLE b` and `BEGIN; CREATE ROLE a; GRANT SELECT ON t TO a` gave 40P01 in 0.6, if `b` had a privilege on `t`.

**Cause:** `DROP ROLE` waited for the role list while the transaction held the entry of `t`. [Locking the list within `DROP OWNED`](drop-owned-deadlocks-with-new-role.md) had deadlocked too,
and locking it first would let any reader of an owned table delay all changes of roles.

**Fix:** A first fix rolled `DROP OWNED` back and repeated it until it could lock the list without a wait. It was removed, because [only a commit locks the list](../role-changes.md) now.

**Cost:** See [that fix](open-role-change-blocks-other-roles.md).

**Tests:** `test_drop_role_deadlocks_with_grant_to_new_role`, `test_role_change_starts_while_drop_owned_waits`.
