# `ALTER COLUMN TYPE` refused an enum with a schema

**Found by:** An independent model run that tested drivers and ORMs.

**Symptom:** TypeORM and Drizzle got 0A000 for `ALTER c TYPE "public"."e"`.

**Cause:** The parser undid the expansion of `serial` with a function that accepts only the names of built-in objects.

**Fix:** It takes the last part of the name.

**Tests:** `test_alter_type_refuses_qualified_enum`.
