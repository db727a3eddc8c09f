# The check of the catalog omitted most sequences

**Found by:** an independent model run that read the code.

**Symptom:** After 24 sequences had been used, `tessera_check_replicas()` compared no more rows than before. It could
not have found a replica with a wrong sequence state.

**Cause:** Sequence states are distributed over all shards, but were compared only on the catalog's shard.

**Fix:** They are compared on every shard.

**Tests:** `test_check_omits_sequence_states`.
