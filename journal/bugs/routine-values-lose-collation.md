# Routines ignored the collation of their arguments

**Found by:** an independent model run that tested suspected bugs.

**Symptom:** `lower` of a parameter, a variable or a field of `NEW` converted letters that `"C"` leaves. A `COLLATE` in an inlined body changed the caller's result,
and the column of a set-returning function had the default collation.

**Cause:** The binder reduced each parameter to its declared type, and a call's result kept whatever collation its expansion had.

**Fix:** Parameters and variables have the collation of the call, which is part of a cached plan's parameter types. The result gets it too, inlined or not.

A first version also gave it to unquoted bodies, `%TYPE` variables and the values of `USING`, which a second model run found to differ from PostgreSQL.

**Cost:** An immutable function can have another result than in 0.4, so the first start rebuilds each index that calls a stored function. Expressions with such a call have new site keys, so that their stored forms are bound again. A third model run found that the rebuild used the old forms.

**Tests:** tests/integration/queries/test_routine_values.py, tests/integration/upgrades/test_collated_calls.py.
