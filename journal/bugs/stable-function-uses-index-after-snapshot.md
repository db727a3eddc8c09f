# A `STABLE` function used an index that was newer than its snapshot

**Found by:** independent model runs that tested the transaction core and combinations of features.

**Symptom:** It found no rows through its own transaction's new index, or in a table that the transaction had
distributed. Another session's new index gave 40001 under `READ COMMITTED`.

**Cause:** The function's statements are planned when they run, but read at the caller's snapshot.

**Fix:** Such a statement is planned again without the index. The driver knows the command that created each relation,
and a shard names a committed one in its error. A table's rewrite first reads the remaining rows of the cursors with
only stable calls. Any other function that reads the rewritten table at an older snapshot gets 55006.
The error of a row that is read ahead waits for its `FETCH`.

**Cost:** Until the calling statement ends, each call plans that statement again.

**Tests:** `test_function_ignores_index_after_snapshot` and `test_stable_function_misses_rows_of_own_new_index` in
tests/integration/snapshots/test_function_snapshots.py.
