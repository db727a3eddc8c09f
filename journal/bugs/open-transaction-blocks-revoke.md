# A role without privileges could delay a REVOKE

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** A `REVOKE` on a table waited while another role's open transaction had created a temporary view of it,
changed that role's own settings, or granted a privilege on a temporary table.

**Cause:** A table's catalog entry holds both its privileges and its dependents, and every change of a role or
privilege locks the one role list.

**Fix:** A waiting revocation looks up the holders of its catalog locks each second. It aborts a transaction that it
finds twice, unless that role can administer something permanent, so an owner's migration continues. A first fix
terminated the session, which needs the right to signal it, so an ordinary owner's `REVOKE` still waited. An abort is
a retryable error like that of a deadlock's victim, so every role that administers something may cause it. Removing
the wait itself, also that for another owner, needs separate entries for each role. `CREATE VIEW` no longer causes it, because
[dependencies are rows](../oid-catalog.md).

**Cost:** The revocation takes 2 s, and the holder gets 40001. PostgreSQL has neither effect.

A role with `CREATE` was spared too, because it could own an uncommitted object. Sessions now report the owners of the permanent
objects that they have changed, so only an actual owner is.

[Privileges](open-grant-blocks-revoke.md) and [other roles](open-role-change-blocks-other-roles.md) no longer share a lock. An owner's open change of its own role still delays
other changes of that role. A shard does not record why it aborted a transaction, so the holder's error names `REVOKE` only as a possible cause.

**Tests:** tests/integration/security/test_blocked_revocations.py.
