# A write ignores the REVOKE of the lock holder that it waited for

**Found by** an independent model run that tested clients and connectors.

**Symptom.** An `INSERT` waited for a transaction with `LOCK TABLE ... IN SHARE MODE` and `REVOKE INSERT`, and then
committed. PostgreSQL 15 gives 42501. `UPDATE`, `DELETE`, `COPY` and `LOCK TABLE` also succeed.

**Cause.** `run_query`, `copy_from_client` and `authorize_command` check privileges only before the wait on the
shards.

**Fix.** A statement that has waited for a table lock [authorizes its tables again](revoked-role-reads-new-rows.md).

**Test.** `test_write_after_lock_wait_ignores_revoke`.
