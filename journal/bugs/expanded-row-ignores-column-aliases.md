# `(p).*` ignored the column aliases of `p`

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** `SELECT (item).* FROM items item (key)` named its first column `id` instead of `key`.

**Cause:** The expansion used the fields of the row's type, which have the declared names.

**Fix:** In a query, the expansion of a `FROM` item uses its column aliases.

**Cost:** None.

**Tests:** `test_expanded_row_has_column_aliases`.

**Views:** A new view stores the expansion as a list of columns. Stored text keeps the declared names, and `pg_get_viewdef` lists
them. A dump of 0.2 or 0.3 has the same text as a new `CREATE VIEW`, so a restore session keeps the declared names too
(`test_expanded_row_in_view_has_column_aliases`, `test_restore_keeps_names_of_expanded_row`).
