# A parameter as RANGE offset was always described as bigint

**Found by:** the list of known issues of 0.4 (B77).

**Symptom:** For `ORDER BY n RANGE $1 PRECEDING` with an `integer` key, Describe gave `bigint`. PostgreSQL gives the key's type, and drivers with strict types refuse the value.

**Cause:** The binder converted every offset of an integer key directly to `bigint`.

**Fix:** A parameter without a type first gets the key's type.

**Cost:** As in PostgreSQL, an offset beyond the key's type needs `$1::bigint`.

**Tests:** `test_described_parameter_has_other_type[range]`.
