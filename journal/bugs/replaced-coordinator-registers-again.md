# A replaced coordinator registered again after its successor had failed

**Found by:** a review of the membership lease, and then reproduced on a cluster.

**Symptom:** A hung coordinator resumed after its successor had been killed. Its open transaction read a row a second
time, which another one had moved under `LOCK TABLE`.

**Cause:** Any process could take over the name of a dead coordinator, because that one can be from restored metadata.
The successor's record had overwritten the exit request.

**Fix:** The controller stores the tokens of the last 256 processes that left the map after an exit request, and rejects them.

**Cost:** Such a process exits and must be started again.

**Tests:** `test_replaced_coordinator_exits_after_successor_fails` in tests/integration/recovery/test_departed_coordinators.py.
