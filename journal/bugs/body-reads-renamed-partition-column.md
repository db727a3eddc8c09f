# A body that read a partition returned another column after renames

**Symptom:** After two `RENAME COLUMN` commands on a root, a `BEGIN ATOMIC` function that read a partition returned another column. `DROP COLUMN` left it broken.
A function with a partition's row type kept the former field names.

**Cause:** A dependency names the partition, but DDL on a column searched only for the root's dependents. A separate scan refused some changes, and knew only views and policies.

**Fix:** `find_dependents` includes the dependents of all partitions, and each test of a source uses `contains_table`. The separate scan and its 0A000 are gone.

**Tests:** The `partition_` definitions of `test_definitions_keep_their_meaning`, and `test_features_follow_schema_changes`.
