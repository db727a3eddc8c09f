# A schema could not be renamed if a definition called two of its overloads

**Found by:** an independent model run that tested stored definitions.

**Symptom:** `ALTER SCHEMA ... RENAME` gave 0A000 if one view, body or expression called two overloads of that schema.

**Cause:** The functions move one at a time, so `reject_new_overload` took the second one for a new overload of the first.

**Fix:** The rename of a schema omits that check. The new schema has only the functions of the former one.

**Cost:** None.

**Tests:** `test_schema_rename_moves_overloads`.
