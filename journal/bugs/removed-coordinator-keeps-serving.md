# The readers of a removed coordinator hold no table locks

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** A coordinator that was cut off from the controllers was removed. It kept serving: its open
transaction read a table beside `ACCESS EXCLUSIVE`, `TRUNCATE` did not wait for it, and it committed a write.

**Cause:** As in [replaced-coordinator-ignores-table-locks.md](replaced-coordinator-ignores-table-locks.md): only a
controller's rejection stops the process.

**Fix:** Open.

**Test:** `test_removed_coordinator_keeps_serving` in tests/reproductions/lost_data/test_operator_runbooks.py.
