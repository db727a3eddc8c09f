# Publications and replica identities differed from PostgreSQL's in four details

**Found by:** an independent model run that tested change feeds.

**Symptom:** A publication's comment was in no catalog or backup. `pg_relation_is_publishable` was always false. `ALTER
TYPE` of a column removed the replica identity. A publication could be given to a role that could not create it.

**Cause:** `pg_description` listed the comment under `pg_class`, the function was a constant, the identity kept the
index's former OID, and only objects in schemas checked their new owner.

**Fix:** Each of the four is handled.

**Cost:** None.

**Tests:** `test_publication_properties`.
