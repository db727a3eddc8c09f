# An upgrade changed the result of a view with a function's aliased row

**Found by:** two independent model runs that tested the fix of [those rows](function-row-in-stored-definition.md).

**Symptom:** A view of 0.6 with `to_jsonb(x) ->> 'a' FROM f() x (a)` gave NULL after an upgrade or a restore. `(row).*` could get the aliases of another FROM item.

**Cause:** The fix gave all stored text PostgreSQL's meaning, and guessed the aliases of a row from its type.

**Fix:** Stored and dumped text keeps the meaning of 0.6, with the same binding. A new definition is stored with `ROWS FROM (f()) x (a)`, which no earlier release
accepted and which is equivalent in PostgreSQL. The meaning is thus part of the text, so neither the upgrade nor the restore converts anything.

**Cost:** Backups have format 5, because 0.6 cannot load `ROWS FROM`. A dump of PostgreSQL needed [another fix](dump-of-postgres-renames-fields.md).

**Tests:** `test_aliased_rows_keep_meaning_in_dump`, `test_dumped_view_expands_two_rows_of_one_subquery`.
