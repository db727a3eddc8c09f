# A sequence function's parameter was described as text

**Found by:** an independent model run that tested drivers.

**Symptom:** A client that encodes parameters by their described type could not pass an OID to `nextval($1)`.

**Cause:** The functions take a name as `text`, which avoids loading the system catalogs.

**Fix:** The parameter has the type `regclass`, and its name or a marked OID goes to the same function. A first version took any digits for an OID, which broke `nextval(2024::text)`.

**Cost:** A client that can send only `text` for a string needs `$1::text`, as with PostgreSQL.

**Tests:** `test_described_parameter_has_other_type[nextval]`, `test_sequence_parameter_is_name_or_oid`.
