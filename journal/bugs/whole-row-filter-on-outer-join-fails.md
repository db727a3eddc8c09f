# A whole-row condition on an outer-joined table gave XX000

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** `LEFT JOIN n ... WHERE to_jsonb(n) ? 'kind' AND n.kind = 1` failed if `n` had no `NOT NULL` column.
Release 0.2 does the same.

**Cause:** The whole row tests the hidden shard column for NULL. Once the join was an inner one, the condition became
the scan's filter, which lacks that column.

**Fix:** A scan's filter has a constant instead.

**Tests:** `test_whole_row_filter_on_outer_join_fails`.
