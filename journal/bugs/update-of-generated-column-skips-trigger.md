# UPDATE OF a generated column did not fire

**Found by:** an independent model run that tested routines and triggers.

**Symptom:** A `BEFORE` trigger changed the input of a generated column, and the audit row of that column was missing.

**Cause:** Only the generated columns that depend on the `SET` list counted as updated.

**Fix:** As in PostgreSQL, all of them count if the table has a `BEFORE UPDATE` row trigger.

**Cost:** None.

**Tests:** `test_update_of_generated_column_skips_trigger`.
