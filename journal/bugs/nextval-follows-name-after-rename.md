# nextval uses another sequence after a concurrent rename

**Found by:** an independent model run that tested statements beside renames.

**Symptom:** A view's `nextval('s')` waits for a transaction that renames `s` and gives the name to another sequence. It returns
a value of that other sequence. If no sequence has the name, a view or a default gives 42P01. PostgreSQL keeps the first sequence.

**Cause:** A plan has the sequence's name instead of its OID. Each call resolves the name, and does so again after a lock wait.

**Fix:** Partial. If the sequence has been renamed during the wait, `lock_sequence` reports a stale plan, and the statement is
planned again with the new name.

**Cost:** A statement that cannot be repeated, such as one with `setval`, gets 40001. A call that has waited for a rename or
a drop reads the whole catalog once.

**Open:** A rename that commits between the statement's start and its first call is not detected. A `nextval('s')` in the
statement's own text uses the name's new sequence after a wait, as if the statement had started after the rename. Both need OIDs
in plans, which was not attempted.

**Tests:** `test_nextval_waits_for_sequence_rename` and `test_setval_waits_for_sequence_swap`, and the expected failures
`test_sequence_rename_before_first_nextval` and `test_nextval_literal_follows_name`,
in tests/integration/schema_changes/test_concurrent_renames.py.
