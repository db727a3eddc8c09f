# A drain chose a target with a hung disk

**Found by:** an independent model run that tested replication.

**Symptom:** Its moves stayed `queued` although healthy targets existed.

**Cause:** The planner accepted a suspected worker, to which no move could start.

**Fix:** A worker that has been suspected for 10 s is no target, and its moves fail. Refusing at once would
fail moves at every short suspicion.

**Cost:** None.

**Tests:** `test_drain_waits_for_hung_target` in tests/integration/moves/test_copies_beside_hung_disks.py.
