# A guarded cast makes a cursor's scan slow

**Found by:** an independent model run that tested the fixes of cursors.

**Symptom:** A cursor with `kind = current_setting(...) AND value::int > 0` took 4.5 s for 400,000 rows, against 0.08 s in 0.5.

**Cause:** The coordinator evaluates the guard for each `FETCH`. Workers try the cast first to remove rows early, and caught an exception for each row of another kind.
That was the suspected cause, but the scan was as slow without the cast: the coordinator suspended its evaluation for `current_setting`, with an exception, for each row.

**Fix:** The coordinator reuses the result of a stable built-in call without columns until the next read of the query, unless the plan has volatile calls, stored functions or triggers.
After 16 errors, a worker's prefilter may fail for only one row in 256. It passes the other rows to the coordinator untested.

**Cost:** Those rows are transferred, because a later `FETCH` can select them. The scan takes 0.4 s with a development build, in one run, and so stays slower than in 0.5.

**Tests:** `ExpressionTest.CursorConditionRepeatsStableCallOnlyForEachRead` counts the calls, and `PrefilterRaisesFewErrors` the errors.
