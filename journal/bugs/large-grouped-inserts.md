# Large pipelined INSERTs ran concurrently

**Found by:** an independent model run that tested clients and connectors.

**How it showed:** Pipelined `INSERT`s of over 12 MiB got interleaved sequence values, crashed the coordinator through a
use after free, and took a coordinator with `--memory-mib 512` to 1,650 MiB.

**Cause:** A group took a member for fully evaluated when it first waited for a shard. A large `INSERT` waits after
three chunks, so members later called `nextval` at the same time, and shared the session's one separate transaction.
Nothing limited the withheld chunks.

**Fix:** A member must have exactly one request, and a group's requests at most 1 MiB. Other statements run alone.

**Cost:** Large statements no longer share round trips.

**Tests:** `test_grouped_inserts_crash_coordinator`, `test_grouped_inserts_reorder_sequence_values`,
`test_grouped_inserts_exceed_memory_budget`.
