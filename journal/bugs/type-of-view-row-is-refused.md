# pg_typeof refused a view's whole row

**Found by:** a comparison of the promises of 0.3 and 0.4.

**Symptom:** It gave 0A000, which had replaced the wrong name `record`.

**Cause:** Such a row has an anonymous record type, so that its user does not depend on the row type.

**Fix:** The binder records the relation of each such type, and returns the OID of its row type. A system catalog has none.

**Cost:** None.

**Tests:** `test_type_of_whole_view_row`.
