# A dropped role could own objects

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** `DROP ROLE` succeeded beside the role's uncommitted `CREATE`, and a dropped role's session could create a schema or a
publication. Each later backup failed on the missing owner.

**Cause:** A creation took no lock on its owner, and only creations within a schema checked that the role existed.

**Fix:** Storing a new entry takes a shared lock on the role, and then reads the roles from the catalog. `DROP ROLE` takes the exclusive
lock before it looks for objects. It is a relation lock with the role's OID, because a lock on the one row of all roles would let any
role delay each `REVOKE`. For the same reason, `DROP ROLE` waits before it locks that row.

**Cost:** Two more requests for each object that a role other than the bootstrap superuser creates. `DROP ROLE` waits, as in PostgreSQL.

**Tests:** tests/integration/security/test_dropped_owners.py.
