# DROP INDEX CONCURRENTLY dropped the index of a new foreign key

**Found by:** an independent model run that tested schema changes.

**How it showed:** Duplicate parents and a row without a parent committed.

**Cause:** The dependency was tested once, and a repeated step had released the lock since.

**Fix:** Each step tests it under the lock. The statement also continues if a concurrent `REINDEX` has given
the index another id, which was found by reading and has no test.

**Cost:** None.

**Tests:** The reproduction `concurrent_drop_removes_index_of_foreign_key`.
