# A transaction with thousands of new tables took quadratic time

**Found by:** an independent model run that tested limits.

**Symptom:** In a loop of `SAVEPOINT; CREATE TEMP TABLE; INSERT; RELEASE`, the first 500 tables took 1.1 s, and the tenth 500 took 5.5 s. Nested savepoints also took quadratic memory, and gave 53200.

**Cause:** Each savepoint, block with an exception handler and `CREATE TABLE AS` copied all catalog changes, which was 71% of the coordinator's time. Each request carried a lock token for every table, whose check was over half of the worker's.

**Fix:** A savepoint records only the previous values of the keys that change after it. A table that the transaction has created gets no token once two exist, since no other transaction can revoke its lock.

**Cost:** None. Finding a table's lock is still a linear search, which was 2% of the coordinator's time at 4,500 tables. A transaction that uses thousands of older tables still sends all their tokens.

**Tests:** tests/integration/resources/test_many_new_tables.py.
