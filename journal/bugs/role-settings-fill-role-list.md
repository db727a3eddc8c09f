# A role's settings filled the role list

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** After an ordinary role had stored 32 MiB with `ALTER ROLE ... SET`, `CREATE ROLE` gave 54000. A
verifier's salt had no limit either.

**Cause:** All roles share one catalog entry, and the fields that a role can change itself had no limit.

**Fix:** Both are limited to 8 KiB, except for superusers, so that older backups still restore.

**Cost:** Larger values give 54000.

**Tests:** `test_role_settings_fill_role_list` and `test_self_service_changes_have_size_limits` in
tests/integration/security/test_shared_resources.py.
