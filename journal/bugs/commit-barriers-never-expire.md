# The commit barriers of invented ids never expired

**Found by:** a review of the documented limits.

**Symptom:** Each `pg_xact_status` of an unused id in an old block left a barrier in the memory and checkpoints of a shard.

**Cause:** A barrier was deleted only when a later commit of its block expired.

**Fix:** The primary notes the highest barrier of each block, and one retention period later logs that the ids up to it have
expired. A barrier can be ahead of a coordinator that missed the lookup, whose later transactions would then all be refused.
So the period starts only after shard 0 and every coordinator in the map have answered that the id is past.

**Cost:** `EXPIRE` entries have a new field. A barrier lasts up to two retention periods, and longer after a change of the
primary or while a coordinator is down and not removed. Within that time, only the rate of lookups bounds their number.

**Tests:** tests/integration/commits/test_fence_expiry.py.
