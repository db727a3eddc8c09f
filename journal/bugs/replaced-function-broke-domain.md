# A replaced function made its domain unrestorable

**Found by:** An independent model run that tested backups.

**Symptom:** `CREATE OR REPLACE FUNCTION` gave the function of a domain's check a composite parameter default. The domain and its
tables then did not restore.

**Cause:** Only the DDL of a domain refused such a function.

**Fix:** Each copy for a domain comes from `encode_domain_function`, which refuses it. It omits a bound body that names such a type.

**Tests:** `test_replaced_function_breaks_domain`, `test_domain_function_names_composite_type`.
