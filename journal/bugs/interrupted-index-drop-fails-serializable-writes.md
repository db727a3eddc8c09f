# SERIALIZABLE upserts always failed after an interrupted drop of an index

**Found by:** an independent model run that reviewed [an earlier fix](serializable-reads-dropping-index.md).

**Symptom:** After `DROP INDEX CONCURRENTLY` of a unique index had timed out, every SERIALIZABLE `ON CONFLICT DO NOTHING`
got 40001. So did a transaction that rolled an insert back to a savepoint.

**Cause:** Both recorded the index's entries as reads, and no read of an index that is being dropped validates.

**Fix:** Probes for conflicts record no entry of such an index. The table row of an existing entry is validated anyway.

Omitting the entries of undone writes too was tried and reverted: an independent model run found that it allowed write skew. An undone
insert reveals that its key is absent, and no table row protects that read. If the drop had already begun, these reads now carry
`allows_dropping_index`, and are compared with the index's entries, which alone decide whether the write succeeds.

**Cost:** One more field in `ReadRange`.

**Still open, by reading the code:** until the drop is completed, a SERIALIZABLE transaction can get 40001 on each attempt if it continues after
that index's unique violation. A failed request counts as a read of all of its relations.

**Tests:** `test_interrupted_index_drop_fails_serializable_writes`, `test_undone_insert_allows_write_skew` and
`test_interrupted_index_drop_fails_undone_insert`.
