# A record variable kept the old version of a domain over a changed composite type

**Found by:** an independent model run that tested the fixes of records.

**Symptom:** After `ALTER TYPE` and `ALTER DOMAIN` in one block, an assignment to the field missed the new check.

**Cause:** The variable adopted only versions that represent a value in the same way.

**Fix:** It converts its value with the cast between the versions.

**Cost:** None.

**Tests:** `test_record_misses_domain_check_after_type_change`.
