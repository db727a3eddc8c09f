# The victim of a deadlock on a table lock ran again for up to a minute

**Found by:** the generated comparison of lock waits with PostgreSQL.

**How it showed:** A deadlock of `TRUNCATE ... CASCADE` and the key check of an `INSERT` on several shards
took 10 to 54 s to give 40P01.
It showed while the lock order of statements was being changed; the test passes on release 0.2.

**Cause:** The statement is repeated until a wait for its transaction outlasts the undo. This wait was for
another member of its lock group, which the transaction did not record.

**Fix:** Every member records it.

**Cost:** None.

**Tests:** `test_deadlock_of_key_check_and_truncate_ends_promptly`.
