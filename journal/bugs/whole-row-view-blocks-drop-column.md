# A whole-row reference in a view depended on every column

**Found by:** an independent model run that tested schema changes.

**How it showed:** A view with `to_jsonb(items)` prevented `DROP COLUMN`.

**Cause:** The reference marked each column as used.

**Fix:** It marks none, and omits dropped columns. A view that selects a field of any record, or refers to the row from
a subquery, still depends on all columns, as do views that older releases stored.

**Cost:** None.

**Tests:** tests/sql/cases/view_whole_row_after_drop_column.sql and `test_whole_row_view_blocks_drop_column`.
