# Routines ignored the collation of their arguments

**Found by:** an independent model run that tested suspected bugs.

**Symptom:** `lower` of a parameter, a variable or a field of `NEW` converted letters that `"C"` leaves. A `COLLATE` in an inlined body changed the caller's result,
and the column of a set-returning function had the default collation.

**Cause:** The binder reduced each parameter to its declared type, and a call's result kept whatever collation its expansion had.

**Fix:** Parameters and variables have the collation of the call, which is part of a cached plan's parameter types. The result gets it too, inlined or not.

**Cost:** An immutable function can have another result than in 0.4, so the first start rebuilds each index that calls a stored function.

**Test:** `test_routine_values_keep_collation`.
