# A user-defined aggregate rejected an untyped parameter or NULL

**Found by:** an independent model run that tested faults that other databases have had.

**Symptom:** `collect_first(amount, $1)` and `collect_first(amount, NULL)` gave 42883.

**Cause:** The arguments are collected in a `ROW`, which made them text.

**Fix:** NULL stays untyped for the resolution. A parameter first gets the declared type, unless that is polymorphic or differs between overloads.

**Cost:** None.

**Tests:** `test_user_aggregate_accepts_untyped_argument`.
