# Two lost rewrites, the first with random keys, undo the updates of intact shards

**Found by:** reading the repair after an abandonment. It is open.

**Symptom:** The table returns to the rows from before both rewrites, and the intact shards' rows go to `NAME_unconverted`.

**Cause:** The first rewrite gave a row a random key on a lagging shard, and the second moved it to an intact one. Only lost relations linked that key to the original row.

**Attempt:** The replay kept the intact shards' rows, and copied only those that belong to lagging shards. Their updates survived, but the replay draws other keys. Of 57 rows, one simulation repeated three,
and another repeated two and omitted three. That is worse than a consistent table beside the saved rows, so it was discarded.

**Untried:** A second manifest with the keys of the first source. Each redistribution would have to join the manifests of the preceding rewrites that a replica still lacks.

**Tests:** `test_random_keys_before_redistribution_lose_updates`, an expected failure.
