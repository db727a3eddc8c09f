# An unavailable shard paused streams that had no table there

**Found by:** the list of known bugs (B56).

**Symptom:** A stream of a table on shard 0 stopped while any other shard was unavailable, or had a transaction in doubt.

**Cause:** Each stream waited for the resolved timestamp of all shards, and read all of them.

**Fix:** It uses shard 0 and the shards of its selected tables. A batch ends at each change of the catalog, so that set holds for the whole batch.

**Cost:** None is known.

**What must stay:** A stream of a distributed table needs every shard. The missing one can have an acknowledged commit that the stream has not read, and sending a later one first would break FEED-2.
The test has such a pair of commits.

**Still open:** A lagging slot holds the old versions of all databases. No code was tried. A client can name any publication when it reconnects, so only other databases' tables could be freed.
Workers do not know a relation's database, and each store has one durable horizon, which its reads, caches, compactions and shard copies share. A second one changes the
stored format, and an error in it would lose changes. `test_slot_retains_versions_of_other_database` is the expected failure.

**Tests:** `test_stream_waits_only_for_published_shards`.
