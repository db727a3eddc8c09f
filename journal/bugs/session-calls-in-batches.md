# A batch changed the order of sequence calls

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** `INSERT ... SELECT nextval('s')` with a default `currval('s')` stored one value in all rows. Items
that a statement inserted for the rows of `WITH ... INSERT` all got the last order's id.

**Cause:** An operator computed a whole batch before its parent saw the first row. PostgreSQL passes each row through
the whole plan.

**Fix:** `enforce_evaluation_order` compares the sequences and settings that each subtree and its ancestors access. If
they conflict, the subtree returns single rows, and a modification sends one request for each. A subquery with side
effects now counts as volatile, so it runs even if its result is unused. An `UPDATE` of the distribution column must
delete all rows before it inserts any, so it gives 0A000 instead.

**Cost:** Such statements lose batching. Two modifications in one statement that only call `nextval` of one sequence
keep it, so their values can interleave unlike in PostgreSQL.

**Tests:** tests/sql/cases/sequence_call_order.sql and `test_currval_after_batched_nextval`.
