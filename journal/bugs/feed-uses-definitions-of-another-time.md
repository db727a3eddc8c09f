# A feed sent writes with the definitions from before or after their transaction

**Found by:** an independent model run that tested change feeds.

**Symptom:** After `ADD COLUMN`, a backfill and a rewrite, a subscriber had NULL, and 5,000,000,000 arrived as
705,032,704. Old rows were identified by a later replica identity. Two rewrites became a `TRUNCATE` that a subscriber
with foreign keys could not apply. A publication change applied to the wrong writes of its transaction.

**Cause:** The stream knew only the first and last descriptor of each transaction, and one net effect per row.

**Fix:** Transactions log each change of a table or publication, and each row's last value under each definition
([design](../change-stream.md#ddl-within-a-transaction)).

**Cost:** One more insertion for each DDL step, and 8 bytes of memory per uncommitted write. After DDL, increments of
the same transaction lock their row exclusively. Storage format 3.

**Tests:** `test_writes_between_definition_changes`, `test_large_transaction_with_definition_change`,
`test_publication_change_skips_its_own_transaction`.
