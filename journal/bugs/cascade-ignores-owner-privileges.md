# A cascade ignored the privileges of its table's owner

**Found by:** An independent model run that compared privileges with PostgreSQL's.

**Symptom:** `ON DELETE CASCADE` deleted rows of a table whose owner had revoked its own `DELETE`.

**Cause:** Referential actions were not authorized.

**Fix:** An action needs the owner to have `SELECT`, and `DELETE` or `UPDATE`. A key's checks, which change no row,
still need nothing.

**Tests:** `test_cascade_ignores_owner_privileges`.
