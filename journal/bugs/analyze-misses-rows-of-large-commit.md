# ANALYZE missed the rows of a large commit on a busy worker

**Found by:** a run of `tests/sql/test_statistics.py` on a heavily loaded machine.

**Symptom:** Beside short queries, `ANALYZE` after an `INSERT` of 60,000 rows set `reltuples` to 20,715, or left it at -1.

**Cause:** A large commit is acknowledged before its rows are applied or merged from a spill, and a busy worker throttles
that work. The sample waited 5 s for the commit and then read the rows that were there. After 10 s, its request timed out.

**Fix:** The requests of `ANALYZE` have no timeout, like those of `VACUUM`. They wait for every transaction whose outcome
is known, and end the throttling of its second phase. Automatic samples keep both limits, since they are repeated.

**Cost:** `ANALYZE` takes as long as that work: 16 s instead of 5 s in the case above.

**Tests:** `test_analyze_misses_rows_of_large_commit`, and `LargeCommit.IsAwaitedByAnalyze` in CI.
