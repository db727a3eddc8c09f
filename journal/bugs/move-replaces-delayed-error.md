# A move replaced a statement's error with 40001

**Found by:** an independent model run that checked client histories.

**Symptom:** During planned cutovers, `SERIALIZABLE` updates got "lost its primary or its locks". In the reproduction, 2
of 5,360 check violations became that error.

**Cause:** The failure aborted the transaction, so the drain completed while the response waited for the acknowledgement
delay of a snapshot round. The lease was confirmed after that delay, when the cutover had released it.

**Fix:** `wait_until_answerable` confirms the lease first. All reads of the request precede both steps.

**Cost:** None.

**Tests:** `test_move_replaces_delayed_error`, which depends on timing to show the bug.
