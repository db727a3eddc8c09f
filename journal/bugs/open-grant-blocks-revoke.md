# An open GRANT blocked every REVOKE

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** While an owner's transaction stayed open after a `GRANT` or `OWNER TO`, every other change of privileges or roles waited.

**Cause:** Each such statement locked the one role list, for two reasons: to keep its grantees from being dropped, and to replace the revision
that a coordinator polls in case it misses an invalidation.

**Fix:** A grantee or new owner gets the shared lock of that one role. The commit announces the change to all loops, and a loop's poll discards its cache
while it has such an announcement. Only if a loop does not acknowledge it does the commit lock the role list and replace the revision.

A stress test of the first version dropped tables: one changed its owner between the `REASSIGN OWNED` and the `DROP OWNED` of another transaction.
Those two commands therefore also exclude new ownerships and privileges of their roles.

| Rejected option | Reason |
|---|---|
| Always replacing the revision at the commit | It would still wait for an open `CREATE ROLE`, and could deadlock there |
| A separate row for the revision | A new stored format, and a second read in each poll |

**Cost:** With an unreachable coordinator, the commit announces twice. Two transactions that grant on the same objects in opposite orders can
now deadlock, as in PostgreSQL.

Changes of roles [no longer wait for each other](open-role-change-blocks-other-roles.md) either.

**Tests:** `test_open_grant_of_owner_blocks_revoke_on_other_table`, `test_open_role_change_blocks_revoke_on_table`,
`test_dropped_role_gets_no_privileges`, `test_drop_owned_spares_object_received_after_reassign`,
`Failover.RevocationAppliesWithinOneSecondOfPartition`.
