# Concurrent changes of roles

**Problem.** All roles are [one catalog entry](access-control.md), which each command locked until its transaction ended. An open `CREATE ROLE`, or an owner's
change of its own password, delayed `ALTER ROLE other NOLOGIN` without limit. The lock also caused two deadlocks with `DROP OWNED`.

| Option | Assessment |
|---|---|
| A catalog entry for each role | Not built: a new stored format with a migration, and each loop would need a consistent read of many entries |
| Aborting the holder, as for unprivileged roles | Not built: it would abort migrations |
| Private changes that the commit merges (chosen) | The format and the polling of the revision stay as they are |

A command edits a copy of the newest roles, and `RoleEditor` finds the differences. It then locks each changed role, each [changed membership](bugs/grants-to-same-members-deadlock.md) and each new name, and keeps a granted role from being dropped.
If the list has changed meanwhile, the command runs again under those locks. No command can forget a lock, because the locks follow from the differences.

The changes are an entry among the transaction's catalog changes that has no row, so savepoints undo them. Each read of the roles applies them to the committed list.
An open transaction therefore still sees the revocations of others.

The commit locks the list and writes it at `READ COMMITTED`, so that an unrelated change gives no 40001 at higher levels. It verifies that the changed roles are as the transaction found them,
although the locks imply that. Only a cycle of memberships can arise despite the locks.

**Evidence.** Six sessions ran random role commands with savepoints at all three levels for 25 s, while shard 0's primary was killed. The 4,240 commits lost no setting and no role, and left no duplicate name,
dangling membership or cycle. Two commits got the 40001 for a concurrent change, and nine statements 40P01.
