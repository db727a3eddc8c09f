# A foreign key on a composite type failed for several rows

**Found by:** an independent model run that tested clients and drivers.

**Symptom:** 42883 for a statement that changed several such keys.

**Cause:** The values are passed through `unnest`, which expands a composite value into its fields.

**Fix:** Such values are passed one at a time, like arrays.

**Cost:** One statement for each key.

**Tests:** `test_foreign_key_on_composite_type_fails`.
