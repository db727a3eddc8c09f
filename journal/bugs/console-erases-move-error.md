# The console erased the error of a move

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** The message vanished within 1 s.

**Cause:** A refresh cleared the section's first element of the class `error`. The next action also overwrote it.

**Fix:** Errors have a list of their own, and stay until they are dismissed.

**Tests:** `test_move_error_survives_refresh` in tests/integration/monitoring/test_stale_console.py.
