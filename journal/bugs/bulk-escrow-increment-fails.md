# A large escrow increment failed under REPEATABLE READ

**Found by:** an independent model run that tested the transaction core.

**Symptom:** An increment of 100,000 rows got 40001 from one concurrent increment.

**Cause:** Increments cannot spill, so a transaction without memory takes exclusive locks, and those reject any
newer version.

**Fix:** Under REPEATABLE READ it keeps the exclusive lock only if the row is free and unchanged since the
snapshot. Other rows get an increment in memory.

**Cost:** One more read for each such row. If very many of them have changed, the statement can exceed its memory.

**Tests:** `test_bulk_escrow_increment_fails_under_repeatable_read`.
