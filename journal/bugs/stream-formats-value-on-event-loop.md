# A stream formatted huge values on the event loop

**Found by:** an independent model run that tested limits and guards.

**Symptom:** A small composite value of 30 levels stalled the coordinator's other sessions for seconds.

**Cause:** The pgoutput writer did not use the detached and charged computation of query results.

**Fix:** It does so for a row with a large value.

**Cost:** None.

**Tests:** `test_expanding_value_is_charged`.
