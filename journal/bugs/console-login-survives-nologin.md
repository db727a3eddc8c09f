# A console login survived NOLOGIN

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** A token worked again after `NOLOGIN` and `LOGIN`, and likewise after an expired password was
extended.

**Cause:** The login was compared only with the role's current verifier.

**Fix:** A role counts the events that end its logins, and a login is valid only for the OID and count at its start.

**Cost:** One further field in a stored role.

**Tests:** `test_console_login_*` in tests/integration/security/test_roles.py.
