# Two modifications take the values of one sequence in blocks

**Found by:** a comparison of known bug B23 with PostgreSQL.

**Symptom:** In `WITH created AS (INSERT ... RETURNING id) INSERT ... FROM created`, two tables with one sequence got 1, 2, 3 and 4, 5, 6. PostgreSQL gives 1, 3, 5 and 2, 4, 6.
Nine forms of `currval` beside a window, the other remainder of B23, had PostgreSQL's results.

**Cause:** A modification stayed batched unless its reader could read the sequence's state, and `nextval` did not count as a read.

**Fix:** It passes single rows if both sides call `nextval` with arguments that can mean one sequence. A default has the sequence's OID and a query its name, which is resolved only
during the execution, so such a pair counts as one sequence, and so does a computed argument. Two names are compared without schema, case and punctuation.

**Cost:** Such a statement sends a request for each row, also if the name turns out to be that of another sequence.

**Tests:** `test_modifications_alternate_on_one_sequence`, `test_modifications_name_one_sequence_differently`.
