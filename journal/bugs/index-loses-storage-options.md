# The catalogs omit the options of an index and the fields of an interval

**Found by:** an independent model run that tested clients.

**Symptom:** `pg_get_indexdef`, `reloptions` and dumps lacked `fillfactor` and `deduplicate_items`.
`information_schema.columns.interval_type` was NULL.

**Cause:** The parser validated the options and discarded them. Nothing wrote `interval_type`.

**Fix:** The index stores its options. A restore that postpones a unique constraint adds them to its definition. `interval_type`
comes from the type modifier.

**Cost:** A new field in the descriptor, without a new format version: an earlier release drops the options, which have no
effect. Existing indexes have none.

**Tests:** `test_catalogs_show_index_options_and_interval_fields`, `test_index_keeps_storage_options`, and the restore of
definitions in `test_restore.py`.
