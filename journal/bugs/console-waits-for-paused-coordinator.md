# The console waited for a paused coordinator

**Found by:** an independent model run that tested the console in Chromium.

**Symptom:** Old figures looked current, and a logout kept the token and the data.

**Cause:** Requests had no timeout, and the logout waited for its response.

**Fix:** Requests end after 7 s. A logout clears the token and the page first.

**Tests:** `test_paused_coordinator_marks_panels_stale` and `test_logout_with_paused_coordinator` in
tests/integration/monitoring/test_stale_console.py.
