# A restarted coordinator needs shard 0

**Found by:** the list of known bugs (B47). It is open, and this entry is reasoning from the code: nothing was built.

**Symptom:** A coordinator that restarts while shard 0 has no majority gives 40001 for all tables.

**Cause:** Only shard 0 maps a name to a table and its columns, and a coordinator stores nothing.

**Why it needs a feature:** A running loop continues because it has the descriptors, has registered for lock announcements, and can prove that it has missed no change of the roles. A new process has none of these.

| Source of the catalog | What is missing |
|---|---|
| Another coordinator's cache | A new request, and there is none after all coordinators have restarted, as in the test |
| A surviving replica of shard 0 | Reads from followers. Its rows can also be outdated, and no shard checks a password, privilege or view, so a revoked role could log in |
| A file on the coordinator | A data directory and a stored format, with the same risk |

Each also needs a replacement for the registration on shard 0, without which the process could pass a `LOCK TABLE`. Copies of the catalog on every shard, written by each DDL commit, would give all of it.

**Test:** the expected failure `test_restarted_coordinator_needs_shard_0`.
