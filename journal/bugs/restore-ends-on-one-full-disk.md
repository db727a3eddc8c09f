# A restore ended on one full disk of three

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** `tessera restore` failed with 53100, although the cluster accepted writes 3 s later (BAK-3).

**Cause:** It did not repeat the error that a full primary gives until its failover.

**Fix:** A step makes up to 20 attempts that end with 53100.

**Cost:** A restore onto a full majority fails about 10 s later.

**Tests:** `test_restore_fails_only_on_a_full_majority`.
