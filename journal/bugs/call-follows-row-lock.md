# The calls of a FOR UPDATE query follow the row's lock

**Found by:** an independent model run that tested [subqueries beside `FOR UPDATE`](locking-sort-refuses-subquery.md). 0.7 has it too.

**Symptom:** `SELECT id, claim_job(id) FROM jobs ORDER BY id LIMIT 2 FOR UPDATE`, whose function updates the row, returns and updates two rows. PostgreSQL returns none and updates all four.

**Cause:** PostgreSQL computes the select list before it locks a row, and again if the row has changed. Tessera does that only for [`SKIP LOCKED` and `NOWAIT`](skip-locked-precedes-function.md).

**Attempt, not kept:** `has_calls_before_lock` ignored the wait policy. That corrected this query, and broke none of about 100 tests of locking queries and cursors. Of 26 cases, 15 of them beside another transaction,
the number with other results than PostgreSQL's, apart from two refusals, fell from 15 to 5. Those five followed a lock wait, and made too few calls.
But a function's `INSERT` then ran twice for a row that had changed during the wait, and once for a deleted row. PostgreSQL does the same, but the manual names that only for the two clauses,
so a program that relies on it would start to write twice.

**Tests:** `test_call_precedes_row_lock` is an expected failure.
