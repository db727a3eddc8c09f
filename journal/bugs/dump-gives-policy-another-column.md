# A dump gave a policy the column of another one

**Found by:** `test_features_follow_schema_changes`, in one of 350 seeds.

**Symptom:** Two policies of a table had the same text, and a rename lay between their creations. `pg_policies` and dumps showed the first one's columns for both.

**Cause:** `pg_get_expr` found a policy's sources by its stored text, which has the names of its creation.

**Fix:** The `pg_node_tree` value also has the sources and their column names.

A condition with a subquery also lacked the casts that keep a view's calls from taking a later overload. It is printed like a view's query.

**Tests:** `renamed_policy_columns.sql`, and `subquery_policy` in `test_definitions_keep_their_meaning`.
