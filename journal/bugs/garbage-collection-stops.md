# A wrong wall clock or a hung worker stopped garbage collection

**Found by:** an independent model run that tested replication.

**Symptom:** No worker freed a version, not even with `VACUUM FULL`.

**Cause:** The horizon was the lowest hybrid clock minus 12 s, and a clock that is ahead advances by 1 ns per
use. A read that was blocked on a hung disk kept reporting its snapshot.

**Fix:** The horizon is the lowest report of the last 12 s of the leader's monotonic clock, so it no longer
follows a jump at once either. Workers observe the highest clock of 2 s ago. A suspected worker without primaries is ignored.

**Cost:** A clock that is ahead also reaches workers without shards.

**Tests:** `ControllerTest.HorizonTrailsAJumpOfAllClocks` and
tests/integration/storage/test_garbage_collection.py.
