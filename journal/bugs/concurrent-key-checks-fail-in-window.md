# An INSERT with two foreign key values failed instead of waiting

Found by an independent model run that reviewed the code.

**Symptom.** Under READ COMMITTED it gave 40001 after 1 s if a speculating transaction had locked a referenced row.

**Cause.** `try_concurrent_checks` assumed that `SKIP LOCKED` neither waits nor fails. For a lock of a speculation window it does both.

**Fix.** The timeout of that wait, or a deadlock in it, counts as a skipped row, so the ordinary checks follow.

**Cost.** None.

**Test.** `test_insert_with_two_foreign_keys_fails_instead_of_waiting` in tests/integration/hot_rows/test_increments.py.
