# A function's whole row had other fields in a view or an unquoted body

**Found by:** an independent model run that tested stored definitions and dumps.

**Symptom:** Column aliases renamed its fields, as in `to_jsonb(r) FROM f() r (a, b)`. In a body it had the type `record`. `WITH ORDINALITY`, it gained the columns that its type got later.

**Cause:** Stored texts of earlier releases can select a field by its alias, so the binder had kept that meaning for all stored text.

**Fix:** The row has the names of its type in a new definition, and only a name that the type lacks falls back to the aliases. [Earlier definitions](upgrade-changes-aliased-rows.md) keep their meaning. A row `WITH ORDINALITY` omits the columns with generated aliases, which a dump keeps.

**Cost:** `ADD COLUMN` gives 0A000 if an unquoted body has such a row `WITH ORDINALITY`, as it does for column aliases.

**Tests:** `test_function_row_in_stored_definition`, `test_alias_renames_field_in_view`, `test_dumped_view_expands_rows_with_two_alias_lists`, `test_row_with_ordinality_has_later_field`, `test_body_with_numbered_row_prevents_new_field`.
