# The row cache revealed a table that is newer than the snapshot

**Found by:** reading. No release has it.

**Symptom:** `REPEATABLE READ` returned rows of a table that was created after its snapshot, if another session had cached them.

**Cause:** Loaded rows have timestamps below their commit. Cursors hide them for `empty_relation_ids`, but `find_cached_rows` and `search_shards` read the store's caches directly.

**Fix:** Both leave such a relation to cursors (`RequestContext::hides_stored_rows`).

**Test:** `AllShardRead.CachesRevealNoTableThatIsNewerThanTheSnapshot`.
