# A table's expressions stored field names and `*` as text

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** After a rename and an `ADD COLUMN`, `CHECK ((payments).amount > 0)` tested the new column. `ROW(t.*)`
included later columns, and a column that got the table's name replaced a whole-row reference.

**Cause:** Only plain column references became placeholders.

**Fix:** Fields of the table's row become column placeholders, and a row constructor is stored with its columns. A
whole-row placeholder is expanded to `COALESCE(t.*)` while a column has the table's name. A field name or `ROW(t.*)`
that an earlier release has stored stays text until its constraint or index is created again.

**Tests:** `test_stored_field_selection_ignores_rename`.
