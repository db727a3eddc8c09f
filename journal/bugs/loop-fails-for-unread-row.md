# A FOR loop fails for a row that it does not reach

**Found by:** the list of known bugs.

**Symptom:** `FOR q IN SELECT 1 / (300 - id) FROM items ORDER BY id LOOP EXIT; END LOOP` raised the error of row 300.

**Cause:** Workers computed the outputs of all rows before the first iteration.

**Fix:** A loop over one table uses the plan of a cursor and PostgreSQL's fetch sizes if an output can fail and its body has a `RETURN`, `EXIT` or `CONTINUE` that ends it.
Other loops and joins keep their plans, so a loop that only an exception ends can report the query's error instead.

**Cost:** Such a query is planned twice. In one comparison with development builds on a loaded machine, a function's loop over 200,000 rows took 140 to 160 ms instead of 115 to 170 ms.
A block that can commit fetches single rows, as in PostgreSQL, and took 650 ms instead of 140 ms. 1,000 calls with a loop over four rows took 82 ms instead of 51 ms.

**Tests:** `test_block_succeeds_as_in_postgres`.
