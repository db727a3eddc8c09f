# An unreadable saved map made every start fail

**Found by:** an independent model run that tested durability, by reading.

**Symptom:** After EIO on `cluster_map.0`, the worker discarded its data, and then exited on the same error.

**Cause:** The repair kept both map files.

**Fix:** It removes a map file whose read gives EIO.

**Cost:** None.

**Tests:** `test_unreadable_map_is_never_repaired`.
