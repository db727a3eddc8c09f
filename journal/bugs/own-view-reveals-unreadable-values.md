# A role without `SELECT` read values through its own view

**Found by:** An independent model run that reviewed the fixes of privileges.

**Symptom:** A role with only `UPDATE` or `DELETE` ran `CREATE TEMP VIEW v AS SELECT * FROM cards WHERE secret::int = 0`
and `UPDATE v SET n = 1`. The error 22P02 contained a value of `secret`.

**Cause:** [An earlier fix](write-through-view-requires-select.md) required `SELECT` only for the columns that the
statement itself reads, but the view's condition also runs on the stored rows.

**Fix:** Only an `INSERT` without `DO UPDATE` is exempt.

**Cost:** As in 0.2, `UPDATE` and `DELETE` through a view need `SELECT` on its table, for the view's owner or, with
`security_invoker`, the caller. PostgreSQL 15 needs none, and reveals the value.

**Tests:** `test_own_view_reveals_unreadable_values`.
