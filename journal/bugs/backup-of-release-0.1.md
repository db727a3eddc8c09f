# The backup before an upgrade from 0.1 was incomplete

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** It exited with 0, but had no distribution or escrow columns.

**Cause:** It relies on labels that 0.1 does not show, and did not check the server's release.

**Fix:** `tessera backup` refuses a cluster of 0.1. The manual prescribes a copy of the stopped data directories, which
is also the only thing that 0.1 can open again.

**Cost:** None.

**Test:** `test_backup_before_upgrade_loses_distribution` in `tests/integration/upgrades/test_upgrades.py`.
