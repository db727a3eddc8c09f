# A locking statement with an inlined function ends the coordinator

**Found by:** an independent model run that tested the fixes of queries.

**Symptom:** `SELECT ... WHERE address = 'a@b'::email FOR UPDATE` ended the coordinator with SIGSEGV if the domain's check calls a stored function.

**Cause:** The test for writes to only temporary tables read the relation of every use of a privilege, and the use of a function has none.
A write to a permanent table usually ended that loop earlier.

**Fix:** The loop skips functions, as all other readers of these uses do.

**Cost:** None.

**Tests:** `test_locking_statement_uses_inlined_function`.
