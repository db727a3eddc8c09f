# Renaming a function changed the column names within views and bodies

**Found by:** an independent model run that tested stored definitions.

**Symptom:** After `ALTER FUNCTION ... RENAME`, a view or unquoted body with a call without an alias gave 42P01 or 42703, and its backup could not be restored.
If an outer query had a column of the former name, the view returned that column.

**Cause:** Such an output or `FROM` item has the function's name. The stored text has a placeholder for the call, which follows the rename, but plain names in the references to the output.

**Fix:** The rename gives these outputs and items the former name as an alias, in each user and in the function's own body (`add_call_aliases`). Doing it then, instead of at creation,
also covers the text of earlier releases without a migration.

**Cost:** The rename parses each view and body that calls the function. A definition that a rename in an earlier release has broken must be replaced: the original name is not stored,
and renaming the function back no longer repairs it.

**Tests:** `test_function_rename_keeps_implicit_names`.
