# nextval uses another sequence after a concurrent rename

**Found by:** an independent model run that tested statements beside renames.

**Symptom:** A view's `nextval('s')` waits for a transaction that renames `s` and gives the name to another sequence. It returns
a value of that other sequence. If no sequence has the name, a view or a default gives 42P01. PostgreSQL keeps the first sequence.

**Cause:** A plan has the sequence's name instead of its OID. Each call resolves the name, and does so again after a lock wait.

**Fix:** Views and defaults pass the sequence's OID, and a statement resolves its own literals before it runs. A first fix planned
the statement again after a wait, which missed a rename before the first call.

**Tests:** tests/integration/schema_changes/test_concurrent_renames.py.
