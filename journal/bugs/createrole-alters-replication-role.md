# CREATEROLE could change a REPLICATION role

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** A role with `CREATEROLE` set such a role's password.

**Cause:** Only superusers were protected.

**Fix:** As in PostgreSQL 15, `ALTER ROLE` of a replication role needs a superuser.

**Cost:** None.

**Tests:** `test_createrole_alters_replication_role`.
