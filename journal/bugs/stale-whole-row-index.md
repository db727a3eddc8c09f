# An index on a whole row was stale after a column was added or dropped

**Found by:** an independent model run that tested schema changes, as a lead.

**How it showed:** `tessera_check_indexes` gave XX002 for an index on `(orders IS NOT NULL)`.

**Cause:** These actions change no stored row, but they change the value of the row that the index has evaluated.

**Fix:** They rewrite a table that has such an index.

**Cost:** That rewrite.

**Test:** `test_whole_row_index_follows_added_and_dropped_columns`.
