# A self-join `DELETE` by a `varchar` inequality was nine times slower

**Found by:** An independent model run that tested the fixes of keys and lookups.

**Symptom:** 4,000 rows took 17 s instead of 2 s, a regression of [an earlier fix](self-join-delete-gives-40001.md).

**Cause:** The least restrictive match was chosen only for a type with its own `min`, and without a cast.

**Fix:** `varchar` uses the aggregates of `text`. Row comparisons, `OR`, `<>` and `uuid` remain as slow.

**Tests:** `test_self_join_delete_times_out`.
