# A dump changed `interval minute DEFAULT '15'` to 15 seconds

**Found by:** A search for the mistake of [interval arrays](interval-array-literal-takes-unit.md) elsewhere.

**Symptom:** `pg_get_expr`, from which dumps take a default, printed `'00:00:15'`, which the column truncates to zero.

**Cause:** The deparser read the literal without the column's type modifier.

**Fix:** It keeps the modifier of an interval. Earlier dumps have the wrong default.

**Tests:** `test_interval_default_loses_unit`.
