# A repair changed generated values, and removed a domain, that no lost commit had affected

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** Some shards lost a plain `ADD COLUMN`. Old rows got other values in a generated column whose function had been replaced or depended on `TimeZone`. A column lost the domain `CHECK (VALUE > now())`.

**Cause:** The fix for [invalid values](repair-keeps-invalid-column-values.md) took each difference from a new evaluation for the effect of a lost commit.

**Fix:** A generated column that calls a stored function is computed only where it is NULL. A domain whose checks are not immutable is tested only for its range.

**Cost:** Such a column keeps the values that were written after a lost `DROP EXPRESSION` or type change.

**Tests:** `AbandonmentRepair.KeepsTheGeneratedValuesOfAReplacedFunction` and `KeepsADomainWhoseValuesHaveExpired`.
