# RESTART IDENTITY did not wait for the users of the sequence

**Found by:** an independent model run that tested schema changes.

**How it showed:** One transaction got 1 from `nextval` twice.

**Cause:** `TRUNCATE` and `ALTER COLUMN` replaced the sequence without its lock, and `setval` took none.

**Fix:** All three take it.

**Cost:** An announcement for each restarted sequence.

**Tests:** `test_drop_sequence_waits_for_setval`, and the reproduction
`restart_identity_repeats_value_in_open_transaction`.
