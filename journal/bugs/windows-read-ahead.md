# Windows and set-returning functions read ahead

**Found by:** An independent model run that compared query results with PostgreSQL 15. It includes K12.

**Symptom:** `lastval` beside a window returned the last row's `nextval`. Below a `LIMIT`, both operators locked more
rows or made more calls than PostgreSQL.

**Cause:** A window read its whole partition first, and a set-returning function a batch.

**Fix:** Where the input has side effects that can be observed, both request single rows. A window without keys reads as
far as PostgreSQL does for each of its functions.

**Cost:** Such queries lose batching. A window with keys always sorts, and so reads all rows; PostgreSQL can skip that
sort.

**Tests:** `test_lastval_beside_window`, `test_window_above_nextval_subquery`,
`test_set_returning_function_above_locking_subquery` and tests/sql/cases/row_lookahead.sql.
