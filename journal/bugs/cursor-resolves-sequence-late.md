# A locking cursor resolves a sequence's name at its first fetch

**Found by:** an independent model run that tested the fixes of locks and cursors.

**Symptom:** After a change of `search_path`, `nextval('codes')` in a `FOR UPDATE` cursor advanced another schema's
sequence. Release 0.2 does the same.

**Cause:** The name is resolved with the `search_path` of the fetch.

**Fix:** Open, not attempted.

**Tests:** `test_cursor_keeps_its_sequence` in tests/reproductions/concurrency, an expected failure.
