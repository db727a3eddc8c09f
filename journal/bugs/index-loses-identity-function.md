# An index on a function that returns its argument lost that function

**Found by:** an independent model run that tested migrations.

**Symptom:** The index on `normalize_email(email)` was stored as one on `email`. After the function had a new body, and a `REINDEX`, it accepted duplicates.

**Cause:** The test for a plain column ran after inlining.

**Fix:** A key that calls a stored function is always an expression.

**Cost:** None. A stored index does not record the function, so it must be created again.

**Tests:** `test_index_keeps_identity_function`.
