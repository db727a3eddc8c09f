# A domain's check had the domain's own collation

**Found by:** an independent model run that tested the last fixes of 0.5.

**Symptom:** A domain with `COLLATE "C"` accepted or refused other non-ASCII text than in PostgreSQL.

**Cause:** `VALUE` had the domain's collation instead of its base type's. The validation of a new check used each column's collation.

**Fix:** `make_domain_table` derives the collation from the base type, and the validation query applies the same one.

**Cost:** A stored value that passed only under the wrong collation fails the check when it is next converted to the domain.

**Tests:** `test_domain_check_call_takes_domain_collation`.
