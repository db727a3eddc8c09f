# A global index missed rows after an abandonment

**Found by:** the fix of [an earlier bug](abandonment-loses-schema-change.md).

**Symptom:** An abandonment lost a row's write or its global entry, but not both. Lookups missed the row, and a unique index accepted its key again, until `REINDEX`.

**Cause:** Nothing compared the entries with the rows.

**Fix:** A global index is unverified if its id is from before the last abandonment, and its table has not been checked since. The one function that sends
requests for global entries refuses those that depend on the entries. Lookups use the local entries on all shards instead, which are lost only with their rows. A coordinator
compares each such index with its table, rebuilds it if they differ, and records that in the descriptor. Rebuilding all of them would need no record, but would block readers.

**Cost:** After every abandonment, a scan per global index, during which new unique keys get 40001 and lookups read all shards. A cluster that has had one under
an earlier release does that once after the upgrade. If the loss has left two rows with one key, new keys are refused until one is deleted.

**Tests:** `test_abandonment_makes_table_unusable` in tests/integration/recovery/test_abandoned_schema_changes.py.
