# Two lost rewrites, the first with random keys, undo the updates of intact shards

**Found by:** reading the repair after an abandonment.

**Symptom:** The table returns to the rows from before both rewrites, and the intact shards' rows go to `NAME_unconverted`.

**Cause:** The first rewrite gave a row a random or `serial` key on a lagging shard, and the second moved it to an intact one. Only lost relations linked that key to the original row.

**First failed attempt:** The replay kept the intact shards' rows, and copied only those that belong to lagging shards. It draws other keys, so of 57 rows, one simulation repeated three.

**Second failed attempt:** d9958cbc joined the source of a redistribution with a map of the old and new keys, and wrote a chained manifest: the old keys, on the shards that received the rows.
It kept the updates in all simulated cases. An independent model run then put `UPDATE SET id = id - 1` between the rewrites. The join paired each row with another row's old key,
and the repair omitted 18 of 100 rows and repeated 19, where 0.7 has each row once. The join also blocked writers for 8.8 s in a concurrent distribution of 1,000,000 rows. The chained manifest was removed.

By reasoning, checking the rows at the join would not be enough: a [lost update of the old keys](lost-key-update-hides-rows.md), before the first rewrite, misleads the replay too.

**Tests:** `test_random_keys_before_redistribution_lose_updates` is an expected failure. `test_update_of_lost_serial_key_keeps_each_row_once` fails with the chained manifest.

**Closed in 0.9:** [the replica barrier](../replica-barrier.md) has replaced the repair, and the tests above. The abandonment refuses, and if it is forced, so does the table.
