# A role without privileges can delay a REVOKE

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** A superuser's `REVOKE` on a table waits while another role's open transaction has created a temporary
view of it, or has changed that role's own settings or password.

**Cause:** A table's catalog entry holds both its privileges and its dependents, and every change of a role or privilege
locks the one role list.

**Fix:** Open. It needs separate entries for dependents and for each role, with a migration. Two shortcuts were rejected
without an implementation: refusing the view leaves the role list, and aborting the holder would also abort an owner's
migration. The superuser can end the holder with `pg_terminate_backend`.

**Tests:** `test_open_transaction_blocks_revoke` in tests/reproductions/security/test_blocked_revocations.py, an
expected failure.
