# A view of 0.2 with an aggregate in an `IN` list fails

**Found by:** An independent model run that tested upgrades from release 0.2.

**Symptom:** After an upgrade, a view with `'1.5' IN (max(a::numeric), 2, 3)` gives `22P02`, and `tessera restore` of a later
backup fails for it. PostgreSQL rejects that text too.

**Cause:** The aggregate [no longer contributes to the list's common type](citext-aggregate-in-mixed-list.md), so the
literal is read as an integer.

**Fix:** If PostgreSQL's rule refuses the list, its aggregates contribute to the common type, as in 0.2.

**Cost:** Tessera accepts such a list where PostgreSQL gives an error.

**Tests:** `test_list_literal_needs_type_of_aggregate`.
