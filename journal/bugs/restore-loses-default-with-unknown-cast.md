# A restore lost `DEFAULT nextval('s'::unknown)`

**Found by:** An independent model run that tested the fixes of dumps.

**Symptom:** The default was printed as `nextval(''::regclass)`, and the restore exited with 1.

**Cause:** The fix for late-bound sequence names took every cast other than `regclass` for one.

**Fix:** A cast to `unknown` is none either.

**Tests:** `test_restore_loses_default_with_unknown_cast`.
