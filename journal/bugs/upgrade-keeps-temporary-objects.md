# Temporary objects survived an upgrade

**Found by:** an independent model run that tested upgrades.

**Symptom:** The temporary tables and views of sessions that were open when 0.3 stopped remained, and their views blocked DDL.

**Cause:** The one search for abandoned schemas at a start read the new catalog table before the conversion had filled it.

**Fix:** It waits for the conversion.

**Test:** `test_upgrade_removes_temporary_objects`.
