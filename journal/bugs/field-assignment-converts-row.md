# Assigning a field converted a row to the type that had replaced its own

**Found by:** an independent model run that tested the fixes of records and cursors.

**Symptom:** After its table was renamed and replaced, the fields of a row variable were exchanged by position.

**Cause:** [An unreleased fix](row-variable-keeps-replaced-type.md) changed the declared type, to which each assignment converted the whole row.

**Fix:** The row keeps its own type until it is assigned as a whole.

**Cost:** None.

**Tests:** `test_field_assignment_converts_row_to_replacing_type`.
