# A view saw later fields of a function's result

**Found by:** An independent model run that tested backups.

**Symptom:** After `ADD COLUMN`, a view of a function that returns the table's row type gave other rows, or failed for good.

**Cause:** A view recorded a column count only for its tables.

**Fix:** When a result first gains fields, the view's reference to the function records their earlier number, and the view's
text resolves names against those. A change after which the view would not bind is refused. A view that 0.4 has already
changed keeps its changed meaning, because the original count is not stored.

A dump hides a later field with a column alias only if the query could refer to its name, because the alias also renames the
field of a whole row.

**Tests:** `test_function_view_changes_after_add_column`, `test_dumped_view_keeps_later_json_key`.
