# An ordinary role could no longer set session_replication_role to its default

**Found by:** an independent model run that tested upgrades.

**Symptom:** A program that followed the manual of 0.3 got 42501, or could not log in with that connection option.

**Cause:** The setting became one for superusers when it got other values.

**Fix:** `SET`, `RESET`, `set_config` and a connection option need no privilege if the value is `origin` before and after.

**Cost:** PostgreSQL refuses those statements.

**Tests:** `test_role_keeps_default_replication_role`.
