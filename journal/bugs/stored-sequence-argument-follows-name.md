# `pg_sequence_last_value` in a view followed a name

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** After a rename, the view read whichever sequence had the old name.

**Cause:** Only the literal arguments of `nextval`, `currval` and `setval` became placeholders.

**Fix:** So do those of `pg_sequence_last_value` and `tessera_sequence_position`. An older view has to be created again.

**Tests:** `test_stored_regclass_argument_follows_name`.
