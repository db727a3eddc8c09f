# An SQL procedure misreads ROW() for its only output

**Found by:** a comparison with PostgreSQL's regression files for routines.

**Symptom:** With one output parameter of a composite type, the body `SELECT ROW(1, 2)` gave 42P13, and `SELECT ROW(7)` gave
22P02.

**Cause:** The column was taken for the record of all outputs.

**Fix:** In a procedure with one output, the column is that output.

**Cost:** None.

**Tests:** `test_procedure_returns_one_row_value`.
