# Two lost rewrites, the first with random keys, undid the updates of intact shards

**Found by:** reading the repair after an abandonment.

**Symptom:** The table returned to the rows from before both rewrites, and the intact shards' rows went to `NAME_unconverted`.

**Cause:** The first rewrite gave a row a random or `serial` key on a lagging shard, and the second moved it to an intact one. Only lost relations linked that key to the original row.

**Failed attempt:** The replay kept the intact shards' rows, and copied only those that belong to lagging shards. It draws other keys, so of 57 rows, one simulation repeated three.

**Fix:** The redistribution also writes a [chained manifest](../retired-relations.md#keys-that-a-replay-cannot-repeat), with the keys from before the first rewrite.

**Cost:** A rewrite that draws primary keys keeps a third copy of the rows. For 150,000 narrow rows, `ADD id serial PRIMARY KEY` took 0.67 to 0.79 s against 0.66 to 0.71 s, and a distribution in the same transaction 0.45 s
against 0.2 s (development builds, three runs each). A concurrent distribution writes the chained manifest while it blocks writers. Rewrite records have three more fields.

**Still open, not attempted:** two lost redistributions after such keys, a conversion of the keys between the two rewrites, and a rewrite that drops a primary key before or between them.
Each row is then [in the table once](replay-repeats-rows-with-random-keys.md), without its later changes. Each further rewrite would have to carry the earlier keys along.

**Tests:** `test_random_keys_before_redistribution_lose_updates`, `test_redistribution_after_volatile_key_keeps_rows`, and the cases `VolatileKey*` and `Serial*` of `LostRewrite`.
`test_random_keys_before_two_redistributions_lose_updates` is an expected failure.
