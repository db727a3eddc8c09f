# A restore omits a view from 0.1 that has a regclass literal

**Found by:** An independent model run that tested the fixes of backups and upgrades.

**Symptom:** A backup taken after an upgrade from 0.1 and before any DDL succeeds, but its restore omits the view
because the named relation does not exist. The restore of release 0.2 stops at that view.

**Cause:** Until the first DDL binds the view, its definition prints the literal without a schema, and a restore has an
empty `search_path`.

**Fix:** `format_view` prints such a view from a copy that `upgrade_entry` has bound, as the first DDL would.

**Test:** `test_restore_omits_upgraded_regclass_view` in `tests/integration/upgrades/test_outdated_expressions.py`.
