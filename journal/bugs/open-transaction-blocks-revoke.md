# A role without privileges could delay a REVOKE

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** A superuser's `REVOKE` on a table waited while another role's open transaction had created a temporary
view of it, changed that role's own settings, or granted a privilege on a temporary table.

**Cause:** A table's catalog entry holds both its privileges and its dependents, and every change of a role or
privilege locks the one role list.

**Fix:** A waiting revocation looks up the holders of its catalog locks each second. It terminates one that it
finds twice, unless that role can administer something permanent, so an owner's migration continues. This needs the
right to signal the session: the `REVOKE` of an owner outside `pg_signal_backend` still waits. Removing the wait
itself needs separate entries for dependents and for each role, with a migration.

**Cost:** The revocation takes 2 s, and the holder loses its session. PostgreSQL has neither effect.

**Tests:** `test_open_transaction_blocks_revoke` and `test_revoke_waits_for_owner`.
`test_open_transaction_blocks_revoke_of_owner` is an expected failure.
