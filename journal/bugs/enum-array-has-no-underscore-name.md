# The catalog's name of an enum array was no type name

**Found by:** An independent model run that tested drivers and ORMs.

**Symptom:** `'_status'::regtype` gave 42704 and `to_regtype` NULL, so TypeORM could not read a table with a `status[]`
column.

**Cause:** Type names were looked up only among the catalog entries, and an array has none.

**Fix:** If no enum or relation is called `_name`, that name means the array of the enum `name`.

**Tests:** `test_enum_array_has_no_underscore_name`.
