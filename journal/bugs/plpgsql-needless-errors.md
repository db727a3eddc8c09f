# PREPARE and SELECT INTO fail in PL/pgSQL

**Found by:** a comparison of `DO` blocks with PostgreSQL.

**Symptom:** `PREPARE echo(int) AS SELECT $1` failed in a block. `SELECT 1 / (3 - id) INTO q FROM items ORDER BY id` raised the error of the third row.

**Cause:** The parser took `$1` for a variable of the routine. Workers computed the outputs of all rows.

**Fix:** A prepared statement sees no variables. `SELECT INTO` over one table uses the plan of a cursor if an output can fail, so the coordinator computes the outputs of
only the rows that it reads, now also if it reads pages of an index. Joins keep their plan, because a cursor's has no broadcasts. [`FOR`](loop-fails-for-unread-row.md) keeps its batches. PostgreSQL raises such errors too if it sorts.

**Cost:** Such a `SELECT INTO` is planned twice, unless it selects one row by a key or has `LIMIT 1`.

**Tests:** `test_block_succeeds_as_in_postgres`, whose cases with `FOR` and with a join are expected failures.
