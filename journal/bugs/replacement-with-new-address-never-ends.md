# A replacement never ended after its target had restarted at another address

**Found by:** an independent model run that tested the fix for [replaced
processes](replaced-worker-and-uninformed-replica.md).

**Symptom:** While a lost worker's replicas were being recreated, the target crashed and returned at another address.
Its copies finished, but the moves stayed in `copying`.

**Cause:** That fix made the new process wait for a report from every old replica, the lost one included.

**Fix:** It waits only while the uninformed replicas and the replaced processes are a majority. Two of four are none.

**Cost:** None.

**Tests:** `LostMember.ReplacementEndsAfterItsTargetHasChangedItsAddress`.
