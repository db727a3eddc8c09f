# Anonymous records lost the domains of their fields

**Found by:** an independent model run that tested routines.

**Symptom:** After `copy := original`, `copy := ROW(...)` or `copy := f()`, an assignment to a field skipped its domain's check, and calls chose the base type's overload. The `OUT` parameters of a function had base types.

**Cause:** An anonymous record type had no domains, so that a cast between two such types would test nothing. Only `SELECT INTO` kept them, beside the value.

**Fix:** The type keeps them. `remove_field_domains` strips them where two different record types are unified, and from a column definition list.

**Cost:** Requests that contain such a record type carry the domains' definitions. An existing view over such a function keeps the base type, so `CREATE OR REPLACE VIEW` accepts that difference.

**Tests:** `test_copied_record_loses_domain`.
