# A FOR loop fails for a row that it does not reach

**Found by:** the list of known bugs.

**Symptom:** `FOR q IN SELECT 1 / (300 - id) FROM items ORDER BY id LOOP EXIT; END LOOP` raised the error of row 300.

**Cause:** Workers computed the outputs of all rows before the first iteration.

**Failed attempt:** In ddfc3677, a loop that can end early used the plan of a cursor and PostgreSQL's fetch sizes if an output can fail, as `a + 1` can. That removed the error.
An independent model run that tested it found that such a loop got 40001 when another session's `REINDEX` or `undistribute_table` committed, because it read later pages during its iterations.
A block that can commit also took 650 ms instead of 140 ms for 200,000 rows. Both affect correct programs, so the change is undone.

**Tests:** The case with `FOR` in `test_block_succeeds_as_in_postgres` is an expected failure. `test_loop_with_exit_survives_commit_of_reindex` shows the regression.
