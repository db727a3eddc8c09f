# IN called a function after an earlier item had matched

**Found by:** an independent model run that tested suspected bugs.

**Symptom:** `x IN (0, f(x))` called `f` for 0, and `x IN (1, 2 / (x - 1))` gave 22012.

**Cause:** A single item without columns was compared last. PostgreSQL keeps the order of the text unless it can build an array of two or more.

**Fix:** So does the binder.

**Test:** `test_filter_and_list_guard_calls`.
