# An ordinary role's statements failed when shard 0 lost its majority

**Found by** an independent model run that tested clients and connectors.

**Symptom.** Statements on healthy shards, or without a table, got 40001 once. asyncpg's pool raised that error of its reset
for an `INSERT` that had committed, and the retry paid twice.

**Cause.** `load_roles` chose between reading the catalog and confirming its cache before the outage was known, and every
statement loaded the roles.

**Fix.** A failed read falls back to the confirmation. Queries without relations, and the commands of a reset,
load no roles. It has no cost.

**Test.** `test_catalog_outage_repeats_payment_of_ordinary_role` and `TransactionBlockTest.ResetOfAnOrdinaryRoleNeedsNoShard`.
