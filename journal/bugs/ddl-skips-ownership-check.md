# A command changed another object than the one for which it was authorized

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** A role that owned one schema read a value of another role's table, and dropped its column.

**Cause:** The command resolved its names again after the authorization, which the role could delay with a
lock. A name that did not exist was not checked at all.

**Fix:** Within a `SessionCatalog::CommandScope`, a locked name keeps its OID, and an absent one stays absent
unless the command creates it. `LOCK TABLE` and `LIKE` check privileges again under their lock.

**Cost:** Further catalog reads for each name in DDL.

**Tests:** `test_drop_spares_object_created_after_authorization`, and the reproduction
`ddl_skips_ownership_check`.
