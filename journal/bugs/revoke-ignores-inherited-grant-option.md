# `REVOKE ... CASCADE` ignored an inherited grant option

**Found by:** An independent model run that compared privileges with PostgreSQL's.

**Symptom:** It removed a grant whose grantor still inherited the option from a group.

**Cause:** Only the grantor's own items counted.

**Fix:** Inherited options count too. Unlike in PostgreSQL, one that derives from the revoked grant does not.

**Tests:** `test_revoke_ignores_inherited_grant_option` and `test_revoke_removes_option_granted_to_own_group`.
