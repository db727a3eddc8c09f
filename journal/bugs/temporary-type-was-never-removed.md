# A temporary type of a distribution column was never removed

**Found by:** An independent model run that tested guards.

**Symptom:** The session's temporary schema stayed for good, and each later backup restored without the table.

**Cause:** The removal had to drop a distribution column, which gives 0A000.

**Fix:** It undistributes the table first.

**Tests:** `test_temporary_distribution_type_is_removed`.
