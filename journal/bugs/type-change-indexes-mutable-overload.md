# A type change gave an index an overload that is not immutable

**Found by:** an independent model run that tested the resolution of overloads in `ALTER COLUMN TYPE`, which had introduced it.

**Symptom:** after a change from `timestamp` to `timestamptz`, an index scan in another time zone returned a wrong row, and a restore failed on the index.

**Cause:** the new binding skipped the checks of `CREATE INDEX`.

**Fix:** an index whose expressions have changed passes them again.

**Cost:** none.

**Tests:** `test_type_change_refuses_unindexable_overload`.
