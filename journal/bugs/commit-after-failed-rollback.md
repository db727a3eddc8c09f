# COMMIT succeeded after a failed ROLLBACK TO

**Found by** an independent model run that tested clients and connectors.

**Symptom.** A worker stopped inside a nested `with connection.transaction()` of psycopg 3. The outer block ended
without an exception, and its payment was lost.

**Cause.** psycopg only logs an error of `ROLLBACK TO`, which in PostgreSQL fails only with the connection. `COMMIT` of the
failed block then gave the tag `ROLLBACK`, which drivers do not check.

**Fix.** That `COMMIT` gives 40001. It has no cost.

**Test.** `FailedRollbackToSavepoint.MakesTheCommitFail`.
