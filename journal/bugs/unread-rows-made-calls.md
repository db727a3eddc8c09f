# Functions ran for rows that were never read

**Found by:** an independent model run that tested the suspected faults and the drivers.

**Symptom:** `SELECT INTO` and SQL functions over a join, `WITH HOLD` cursors, and cursors or row limits with `LIMIT` made the calls of all rows, and their writes committed. Every cursor made the calls of its first row in `DECLARE`.

**Cause:** Only a list of plan shapes could be suspended. Any other plan ran to its end and buffered its rows, because its later requests would have had the snapshot of another statement.

**Fix:** Every query with a session call can be suspended. Its portal keeps the snapshot and the system catalog, a repeated request accepts later online DDL, and the plan is made for a reader that can stop. `DECLARE` only takes the snapshot, and `COMMIT` reads the rest of a held cursor. The bound on a query's rows no longer ignores set-returning outputs.

**Cost:** Such a `DECLARE` takes a snapshot of all shards. A row limit costs a second plan, in a routine once for each call. `FETCH` gives 40001 if it is the first to read a table that has had online DDL since the previous `FETCH`, or if its index has been dropped.

**Tests:** `test_unread_rows_make_no_calls`.
