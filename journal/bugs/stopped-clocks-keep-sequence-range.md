# A coordinator with stopped clocks kept a sequence's range after setval

**Found by:** the list of known bugs.

**Symptom:** A hypervisor paused a coordinator and its clocks while `setval` could not reach it. After it resumed, `nextval` returned values of its earlier range for up to 1 s.

**Cause:** `setval` only waited for the range to expire. Unlike DDL, it wrote no [id of a missed change](stopped-clocks-extend-definition-lease.md).

**Fix:** It writes that id if a loop has not acknowledged its invalidation. Each statement of an ordinary role already reads the id, and a new one makes the loop verify its ranges.

**Still open:** The bootstrap superuser's statements have no such read to share, unless they use a stored function, view or type. By reading, they get only values that the loop has reserved before,
as a session of PostgreSQL does with `CACHE`. A loop has such values only with `CACHE` or above 32 calls per second.

**Cost:** Beside an unreachable coordinator, each `setval` writes to shard 0 and empties the catalog caches of the loops that read the id.

**Tests:** `test_stopped_clocks_extend_lease[sequence_of_ordinary_role]`. The case `sequence` is an expected failure.
