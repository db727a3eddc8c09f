# A view selected and expanded the current fields of a table's row

**Found by:** An independent model run that varied the inputs of earlier bugs.

**Symptom:** After `ADD COLUMN`, a view with `(p).*` gave 40001 for ever, and its dump had the new column. After `RENAME
COLUMN`, `((array_agg(p))[1]).amount` gave 42703, or the value of a new column of that name. `amount(p)` and `unnest` of
such rows did the same.

**Cause:** A whole row has the table's current columns, as `to_jsonb` needs, and the view's text was resolved against
those.

**Fix:** If a source's columns have changed, the text is first bound with the original rows, which gives the field names
of each use of a record. The use then selects by position. The dump prints the current names with the original ones as
aliases. Nothing new is stored, so views of release 0.2 are repaired too.

**Cost:** Such a view is bound twice.

**Tests:** `test_stored_records.py`.
