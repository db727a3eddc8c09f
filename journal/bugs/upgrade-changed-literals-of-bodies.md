# The upgrade changed the literals of unquoted bodies

**Found by:** An independent model run that tested upgrades.

**Symptom:** `'now'` and `'today'` in a body of 0.4 became 2000-01-01. Dates, times and sequence names ignored `ALTER ROLE ... SET`.

**Cause:** The catalog's set-up bound the bodies without a transaction timestamp, and with the default settings.

**Fix:** It sets the timestamp, and applies the settings of the routine's owner before the routine's own.

**Cost:** A caller whose settings differ from the owner's still sees a change, because a bound literal has one value.

**Tests:** `test_stale_definitions_are_bound_again`.
