# An inlined function merged two keys of grouping sets

**Found by:** an independent model run that tested faults that other databases have had.

**Symptom:** With `GROUPING SETS (f(x), upper(x))`, where the body of `f` is `upper($1)`, both columns had values in both sets.

**Cause:** The binder inlined the call before it matched the keys.

**Fix:** A query with grouping sets inlines only in `FROM` and `WHERE`.

**Cost:** Its other calls of stored functions run on the coordinator.

**Tests:** `test_grouping_sets_separate_call_from_body`.
