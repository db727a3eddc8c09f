# A column alias renamed a field in the whole row of a function

**Found by:** a model run that fixed stored definitions, by reading.

**Symptom:** `SELECT to_jsonb(r) FROM list_items() r (number)` had the key `number`, where PostgreSQL has the table's column name.
A dump hides a later column with an alias, so the restored view had the key `unused_column_38_1`.

**Cause:** The result of a function was treated like a subquery, although it has a named type.

**Fix:** Its whole row has the type's field names, as that of a table does, and `(r).*` keeps the aliases. In a view or an unquoted body,
that applies only to the aliases that a dump adds. At first it applied to all, and an independent model run showed that views of 0.5 then
returned other columns or failed. A complete fix needs a marker in stored definitions and in backups.

**Cost:** `pg_typeof` of such a row gives 0A000 instead of the wrong `record`.

**Tests:** `test_dumped_view_keeps_later_json_key`.
