# Grants to the same members in opposite orders deadlocked

**Found by:** an independent model run that tested the [merging of role changes](../role-changes.md), which had introduced it.

**Symptom:** Two transactions granted different roles to the same two members, and one got 40P01. PostgreSQL and 0.6 commit both.

**Cause:** A membership is a field of its member, so its change locked and replaced the whole member.

**Fix:** A transaction records, locks, merges and verifies each membership by itself, and the other attributes of a role without its memberships.
A shared lock on the member conflicts only with `DROP ROLE`. The stored format is unchanged.

**Cost:** One more lock request for each changed membership.

**Tests:** `test_grants_to_members_in_opposite_orders_deadlock`, `test_commit_keeps_concurrent_revocation_from_its_member`, `test_grant_to_altered_role_overtakes_its_drop`.
`test_open_transaction_blocks_revoke` required that a `REVOKE` abort its member's open change of a setting. It now requires that both commit and the revocation holds, and tests the abort with `ALTER ROLE`.
