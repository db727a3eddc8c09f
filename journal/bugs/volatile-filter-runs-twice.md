# A lookup by a global unique key evaluated a volatile filter twice

**Found by:** an independent model run that tested lookups by a global unique key.

**Symptom:** `reference = 'a' AND random() < 0.5` matched in 75% of the executions.

**Cause:** `GlobalLookupOperator` ran its fragment again after any empty result, as in
[waiter-writes-reinserted-row](waiter-writes-reinserted-row.md).

**Fix:** The same: a fragment in which a volatile expression can remove the row runs once, after its entry is verified.

**Cost:** Three more round trips for such a lookup.

**Tests:** `test_volatile_filter_runs_twice`. Its bounds are 7.9 standard deviations from the mean.
