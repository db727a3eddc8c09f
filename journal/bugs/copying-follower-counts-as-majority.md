# A shard accepted writes that it could not commit

**Found by:** an independent model run that tested replication.

**Symptom:** One follower was copying and the other dead. Clients got no answer until the copy ended.

**Cause:** A follower that rejected every append counted toward the majority.

**Fix:** It stops counting after 2 s of copying, so a short copy aborts no transaction.

**Cost:** Reads get 40001 too until the copy ends.

**Tests:** `test_commit_hangs_while_follower_copies` in tests/integration/moves/test_copying_replicas.py.
