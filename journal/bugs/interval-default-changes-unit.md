# An interval default changed its unit after ALTER TYPE

**Found by:** an independent model run that tested schema changes.

**How it showed:** The default `'15'` of an `interval minute` column became 15 seconds.

**Cause:** The stored literal was parsed with the column's new modifier, which selects the unit.

**Fix:** `ALTER TYPE` first replaces the literal with its value under the old type. That also covers defaults stored by
earlier releases.

**Cost:** None.

**Tests:** `test_interval_default_changes_after_alter_type`, tests/sql/cases/literals_with_several_types.sql.
