# The console counted failed transactions as throughput

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** "91 transactions/s" while none committed.

**Cause:** The history counted every transaction that ended.

**Fix:** `tessera_throughput.failed_count` counts those that an error ended, and the console shows them separately.

**Tests:** `test_throughput_distinguishes_failed_transactions` in tests/integration/monitoring/test_stale_console.py.
