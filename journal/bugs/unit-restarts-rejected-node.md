# The systemd unit restarted removed and replaced nodes

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** A removed worker was a member again after 2 s. A replaced worker and its successor replaced each other
without end.

**Cause:** A rejected process exited with 1, like one that must be restarted after corruption.

**Fix:** A process that is rejected after its registration exits with 3, which the unit does not restart.

**Cost:** A reboot of a replaced machine still takes the name back once, since a new process replaces the older one.

**Tests:** `test_unit_restarts_replaced_worker`.
