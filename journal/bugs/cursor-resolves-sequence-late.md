# A cursor resolved a sequence's name at each fetch

**Found by:** an independent model run that tested the fixes of locks and cursors.

**Symptom:** After a change of `search_path`, `nextval('codes')` in a cursor advanced another schema's sequence. So it
did after a rename, or once a temporary sequence had the name. A `regclass` constant changed too. Release 0.2 does the
same.

**Cause:** A plan has such a name as text, and each call resolves it.

**Fix:** `PortalNames` resolves the constant and parameter arguments when a portal is first suspended or gets its
snapshot. Each later run follows the sequences by OID, and a dropped one gives 42P01. An argument of type `text` is
still resolved in each call, as in PostgreSQL, unless the same query also has that name as an untyped literal.

**Tests:** tests/integration/schema_changes/test_cursor_names.py.
