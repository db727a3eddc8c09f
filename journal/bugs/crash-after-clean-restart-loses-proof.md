# A crash just after a clean restart lost the proof of the disk

**Found by:** an independent model run that tested restarts.

**Symptom:** With one worker down, another was stopped, started and killed. Its shards waited for the first.

**Cause:** The new process emptied the list of its current replicas, and added each only after it had recovered it.

**Fix:** Until then, the list says that the replica's stop record still applies. The milliseconds between the registration and the first map remain: the controller has
then consumed the clean stop, and the process does not know yet that it is verified.

**Cost:** None.

**Tests:** `CrashDuringOutage.CrashDuringTheRecoveryAfterACleanStopKeepsTheProof`.
