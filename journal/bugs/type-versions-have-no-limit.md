# Versions of types took a coordinator over its budget

**Found by:** a review of the documented limits.

**Symptom:** A role that can create types made a coordinator use up to 1 GiB beyond `--memory-mib`, even with statements that it rolled back.

**Cause:** [Versions of named types are never freed](type-definitions-are-never-freed.md), and their only limit ignored the budget.

**Fix:** Once those versions have half of the share, DDL on types gives 54000, except for superusers, whose restores must succeed. The test precedes the
statement, because a failed statement also leaves its version.

**Still open:** The memory returns only at a restart. Freeing the versions of aborted transactions was examined and not built: each read of a catalog row
interns its types, and descriptors, variables and caches keep plain ids, so one overlooked holder would read freed memory. DDL on a schema, table or function
that gives a type a new version is not refused.

**Cost:** The refusal lasts until the coordinator restarts.

**Tests:** `test_type_versions_have_a_limit`. `test_record_types_of_dropped_views_remain[enum]` and `test_type_version_limit_outlasts_its_cause` are expected failures.
