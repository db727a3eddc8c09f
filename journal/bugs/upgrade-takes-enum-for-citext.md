# An upgrade from 0.1 made a table with an enum named `citext` unusable

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** Reads, writes, the database's first DDL and every backup failed.

**Cause:** The stored default named the type without a schema, which has meant the built-in type since 0.2. A query also
bound the table's defaults and checks, only to get its indexes.

**Fix:** In text from 0.1, that name means the enum. A default or check that no longer binds prevents neither reads nor
DDL.

**Cost:** None.

**Test:** `test_upgrade_takes_enum_for_citext` in `tests/integration/upgrades/test_upgrades.py`.
