# A large escrow increment fails under REPEATABLE READ

**Found by:** an independent model run that tested the transaction core.

**How it showed:** An increment of 100,000 rows got 40001 from one concurrent increment.

**Cause:** Increments cannot spill, so a transaction without memory takes exclusive locks, and those reject any newer
version.

**Fix:** Open. An attempt to take the exclusive lock only for unchanged rows still gave 40001, probably because its
trial lock makes the transaction the row's writer.

**Tests:** `test_bulk_escrow_increment_fails_under_repeatable_read`.
