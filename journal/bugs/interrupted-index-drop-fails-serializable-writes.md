# SERIALIZABLE upserts always failed after an interrupted drop of an index

**Found by:** an independent model run that reviewed [an earlier fix](serializable-reads-dropping-index.md).

**Symptom:** After `DROP INDEX CONCURRENTLY` of a unique index had timed out, every SERIALIZABLE `ON CONFLICT DO NOTHING`
got 40001. So did a transaction that rolled an insert back to a savepoint.

**Cause:** Both recorded the index's entries as reads, and no read of an index that is being dropped validates.

**Fix:** Probes for conflicts record no entry of such an index. The table row of an existing entry is validated anyway.

**Still open:** a SERIALIZABLE transaction that rolls a write of that index back to a savepoint gets 40001 until the drop is completed.
Omitting those entries too was tried and reverted: an independent model run found that it allowed write skew. An undone insert
reveals that its key is absent, and no table row protects that read. Validating single keys of such an index was not tried.

**Still open, by reading the code:** until the drop is completed, a SERIALIZABLE transaction can get 40001 on each attempt if it continues after
that index's unique violation, or rolls spilled writes back to a savepoint. The violation reveals an entry whose row was not read.

**Tests:** `test_interrupted_index_drop_fails_serializable_writes`, `test_undone_insert_allows_write_skew`, and the expected
failure `test_interrupted_index_drop_fails_undone_insert`.
