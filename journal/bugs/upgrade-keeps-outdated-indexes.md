# An upgrade left expression indexes wrong, or their tables unwritable

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** After an upgrade from 0.1, a query through an index on a jsonpath expression omitted a row. A table with an
index on `substring(name FROM '(Mr|Mrs)(.*)')` gave 0A000 for writes.

**Cause:** Fixes had changed the results of immutable functions, or replaced them with errors, and no index recorded
which release had computed its entries.

**Fix:** An index stores a function revision. One with an older revision and a function in its keys or predicate is not
read, and the coordinators rebuild it after their start. Until then, writers skip it unless it is unique. Regular
expressions now divide such a match as PostgreSQL does, by trying each combination of the overlapping alternatives.

**Cost:** Each rebuild blocks its table's writers once. Overlapping alternatives that are nested, quantified or not
captured still give 0A000, so a unique index, check or generated column from 0.1 with such a pattern must be redefined.
Stored generated values are not recomputed, because that would change users' data unasked.

**Test:** `tests/integration/upgrades/test_upgrades.py`, `test_outdated_objects_are_usable_and_restorable` in
`tests/integration/upgrades/test_released_data.py`, and `tests/sql/test_regular_expression_groups.py`.
