# Each load generator replaced the procedures that the others were calling

**Found by:** a run of the skewed mix on 102 workers.

**Symptom:** the starts of 36 generators spread over 52 s, and the first ones had no commit in some quarter seconds.

**Cause:** each `tessera bench run --mix procedures` ran `CREATE OR REPLACE PROCEDURE`, one after another and beside the load. The earlier runs of the procedures on that fleet had the same disturbance.

**Fix:** it replaces them only if one is missing or has another body.

**Cost:** none.

**Tests:** `test_run_replaces_only_changed_procedures`.
