# A write through a view needed `SELECT` on its table

**Found by:** An independent model run that compared privileges with PostgreSQL's.

**Symptom:** A role with only `INSERT` got 42501 from a `security_invoker` view.

**Cause:** Expanding the view recorded a read of its table.

**Fix:** For a plain `INSERT`, that read needs `SELECT` only if the statement reads a column of the view.
[Other writes](own-view-reveals-unreadable-values.md) always need it.

**Tests:** `test_write_through_view_requires_select`.
