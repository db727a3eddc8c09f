# An outage of shard 0 repeats the payments of an ordinary role

**Found by** an independent model run that tested clients and connectors.

**Symptom.** Two of the replicas of shard 0 were paused. Statements on healthy shards, and the reset query of
asyncpg's pool, got 40001. The pool raises the latter from the call whose `INSERT` has committed, so the retry
inserted a duplicate.

**Cause.** By reading: `load_roles` does not try `confirm_revision` after the failure of a `verify_revision` that
began before the outage was known. `authorize_statement` also loads the roles for a statement without relations.

**Fix.** [A later entry](privileges-at-start-of-outage.md) has it.

**Test.** `test_catalog_outage_repeats_payment_of_ordinary_role`.
