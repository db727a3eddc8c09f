# The replay of a redistribution restored deleted rows, and omitted or repeated others

**Found by:** independent model runs that tested the repair after an abandonment.

**Symptom:** Some shards lost a change of the distribution column or of its values. Rows that intact shards had deleted returned. With a volatile conversion, the intact shards' rows moved to
`NAME_unconverted`. A table without a primary key lacked or repeated rows.

**Cause:** The replay guessed from the target's present rows which rows of the source had reached it.

**Fix:** The rewrite writes a [manifest](../retired-relations.md#which-rows-a-replay-copies), and the replay copies only the rows that it lacks.

**Cost:** Unless the primary key determines the shard, a rewrite that changes shards scans its source twice and writes a second, narrow row for each row. If the distribution column's conversion
is not immutable, it writes each row twice. Distributing 150,000 narrow rows took about 1.4 times as long as in 0.6 with a global key, and 1.5 times without a key
(three runs each on a loaded machine, relative to a distribution by the primary key, because the builds differ). The manifest keeps its space as long as the source.

**Tests:** `LostRewrite.KeepsEachRowOnceAndTheWritesOfIntactShards`, and `test_replay_restores_rows_deleted_on_intact_shards`.
