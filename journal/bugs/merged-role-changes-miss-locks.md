# Role commands took no snapshot, and one revocation no lock

**Found by:** an independent model run that tested the [merging of role changes](../role-changes.md), which had introduced both.

**Symptom:** a role command did not fix the snapshot of its `REPEATABLE READ` transaction. `REVOKE ADMIN OPTION` succeeded beside an open `GRANT` of that option, which then remained.

**Cause:** the command no longer read the role list in its own transaction, and its locks follow from what it changes in the committed list.

**Fix:** it takes the snapshot first, and that revocation always locks the membership.

**Cost:** none.

**Tests:** `test_role_command_takes_snapshot`, `test_revocation_waits_for_grant_of_admin_option`.
