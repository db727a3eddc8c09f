# `(p).*` ignored the column aliases of `p`

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** `SELECT (item).* FROM items item (key)` named its first column `id` instead of `key`.

**Cause:** The expansion used the fields of the row's type, which have the declared names.

**Fix:** In a query, the expansion of a `FROM` item uses its column aliases.

**Cost:** None.

**Tests:** `test_expanded_row_has_column_aliases`.

**Still open:** A view keeps the declared names (`test_expanded_row_in_view_has_column_aliases`). A backup of 0.2 has the
same text as a new `CREATE VIEW`, so its restore would rename columns or fail. That fix was therefore not attempted.
