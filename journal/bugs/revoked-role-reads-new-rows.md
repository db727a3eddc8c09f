# A role reads the writes of the transaction that revoked its privilege

**Found by** an independent model run that tested clients and connectors.

**Symptom.** Transactions locked a table, revoked `SELECT` and wrote a value. The role read that value in 200 of
9,224 successful queries, and in none of 15,011 on PostgreSQL 15.

**Cause.** By reading: the commit releases the lock before `publish_changes` invalidates the caches, so the waiter is
authorized with the old privileges.

**Fix.** A statement that has waited for a table lock resolves and authorizes its tables again.

**Test.** `test_revoked_role_reads_rows_of_revoking_transaction`.
