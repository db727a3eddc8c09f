# `DROP OWNED` revoked other grantors' grants

**Found by:** An independent model run that compared privileges with PostgreSQL's.

**Symptom:** Any member of a group could remove a superuser's grants to that group.

**Cause:** The command removed every item of the grantee.

**Fix:** It removes an item only if the caller has the rights of its grantor or of the object's owner, and otherwise
warns.

**Tests:** `test_drop_owned_revokes_other_grants`.
