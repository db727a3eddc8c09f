# A rolling restart aborted transactions of 0.5 to 1 s

**Found by:** an independent model run that tested replication.

**Symptom:** Each restart gave about 30 errors 40001.

**Cause:** The drain timeout reached only 200 ms within the 10 s of a handover.

**Fix:** That of a handover reaches 1.4 s within 3 s.

**Cost:** Writers can pause for 1.8 s during a handover, instead of 1 s.

**Tests:** `test_rolling_restart_aborts_short_transactions` in tests/integration/deployment/test_rolling_restarts.py.
