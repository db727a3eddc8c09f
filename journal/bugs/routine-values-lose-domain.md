# Record fields and polymorphic values lost their domain

**Found by:** an independent model run that tested routines.

**Symptom:** An assignment to a field of a `record` variable skipped the domain's check, and calls chose the base type's overload. An `anyelement` result was not checked.

**Cause:** Anonymous record types and the resolution of polymorphic types know only base types.

**Fix:** A `record` variable keeps the domains of its query's columns beside its value. A polymorphic family stands for a domain if all of its typed arguments have it.

A [later fix](copied-record-loses-domain.md) moved those domains into the record's type.

**Test:** `test_routine_values_keep_domain`.
