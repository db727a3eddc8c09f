# An open change of one role blocked changes of all others

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** `ALTER ROLE other NOLOGIN` waited for any open transaction in which an owner or administrator had changed a role.

**Cause:** Each command locked the one entry of all roles.

**Fix:** A command locks only the roles that it changes, and [the commit merges its changes](../role-changes.md). That also replaces the repetitions of `DROP OWNED`.

**Cost:** Two more requests for most commands. Transactions that change the same roles in opposite orders can deadlock, as in PostgreSQL. A cycle of memberships from concurrent transactions gives 40001 at the commit.

**Tests:** `test_open_role_change_blocks_other_role_change`, and tests/integration/security/test_concurrent_role_changes.py.
