# Release 0.2 started on upgraded data

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** After a rollback to 0.2 and a second upgrade, an expression index missed a row and accepted a
duplicate key.

**Cause:** No format version that 0.2 checks had changed, and it kept the mark that says that an index has the
corrected functions' results.

**Fix:** Logs have version 2 and the controller's state version 3, so the workers and controllers of 0.2 refuse
them. Both earlier versions still open.

**Cost:** A rollback needs the backup from before the upgrade, as the manual says.

**Tests:** `test_old_release_refuses_current_data` in tests/integration/upgrades/test_upgrades.py.
