# An unprivileged GRANT blocked DROP ROLE

**Found by:** an independent model run that tested [the fix of an open GRANT](open-grant-blocks-revoke.md). It was a regression.

**Symptom:** Any role could keep another one from being dropped, by an open transaction with a `GRANT` to it that granted nothing.

**Cause:** The grantee's lock replaced that of the role list, but a waiting revocation aborted only the holders of catalog rows.

**Fix:** It also aborts the holders of a role's lock, unless they administer something.

**Cost:** `DROP ROLE` now also aborts a transaction in which that role has created only temporary objects.

**Tests:** `test_unprivileged_grant_blocks_drop_role`.
