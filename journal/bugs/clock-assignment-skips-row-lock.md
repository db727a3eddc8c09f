# A routine read the clock without the lock of its increment

**Found by:** an independent model run that tested transactions and hot rows.

**Symptom:** A procedure incremented a balance, ran `t := clock_timestamp()`, and inserted a ledger row. The timestamps were out of commit order, so a consumer
that polled for newer rows skipped about 5% of them.

**Cause:** A compiled expression of fixed-size values takes a shortcut that cannot wait, and so skipped the upgrade of hidden increments to exclusive locks.
The existing test saw only the first evaluation, which compiles.

**Fix:** A volatile expression never takes that shortcut.

**Cost:** An assignment or condition with `random()` takes the ordinary path.

**Tests:** `HiddenSpeculation.CompiledClockReadingCausesOneRerun`.
