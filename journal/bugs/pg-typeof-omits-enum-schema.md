# `pg_typeof` named another enum

**Found by:** The test of [qualified enum names](alter-type-refuses-qualified-enum.md).

**Symptom:** For `shop.status` outside the search path it gave `status`, which can be the name of another type.

**Cause:** The function also runs on workers, which have no search path.

**Fix:** In a query, the coordinator resolves the name of an enum, as for a cast from `oid`.

**Cost:** Such a call is a session function, so it gives 0A000 in the `WHERE` clause of a `FOR UPDATE` query. A table's
stored expressions still get the plain name.

**Tests:** `test_pg_typeof_omits_enum_schema`.
