# A prepared statement stored another enum label than the client sent

**Found by:** An independent model run that tested drivers and ORMs.

**Symptom:** After an enum had got another name or schema, and `paid` had become the name of another label, a prepared
`INSERT` of `paid` stored the label that had been called so. A new label gave 22P02.

**Cause:** `refresh_enum_types` looked for a parameter's type by its old name, and kept the old labels if it found none.

**Fix:** Each plan takes a parameter's enum from the relations that it is planned with, also after a lock wait. Another
enum is found by its OID if its name has changed.

**Tests:** `test_prepared_enum_parameter_keeps_old_labels` and `test_prepared_enum_parameter_waits_for_migration`.
