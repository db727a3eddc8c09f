# Role commands took no snapshot, and one revocation no lock

**Found by:** an independent model run that tested the [merging of role changes](../role-changes.md), which had introduced both.

**Symptom:** a role command did not fix the snapshot of its `REPEATABLE READ` transaction. `REVOKE ADMIN OPTION` succeeded beside an open `GRANT` of that option, which then remained.

**Cause:** the command no longer read the role list in its own transaction, and its locks follow from what it changes in the committed list.

**Fix:** it takes the snapshot first, and that revocation always locks the member.

**Cost:** none.

**Still open, not attempted:** a change of a membership locks its whole member, so two transactions can deadlock that 0.6 ran in turn. It needs locks and merges for single memberships.
The merging stays, because an open transaction could delay any `ALTER ROLE ... NOLOGIN` without it.

**Tests:** `test_role_command_takes_snapshot`, `test_revocation_waits_for_grant_of_admin_option`, and the expected failure `test_grants_to_members_in_opposite_orders_deadlock`.
