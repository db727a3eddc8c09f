# A unique index accepts duplicates until its rebuild after an upgrade

**Found by:** An independent model run that tested the fixes of backups and upgrades.

**Symptom:** After an upgrade from 0.2, a unique index on a `regexp_replace` of `[[:punct:]]` accepted a copy of a row
with non-ASCII punctuation while another index was being rebuilt. If the rebuild fails, duplicates are accepted until
`REINDEX` succeeds.

**Cause:** Writers look up the key of the corrected function among the entries that the earlier release computed.

**Fix:** `require_current_entries` refuses a new key, and an `ON CONFLICT` lookup, in such an index with 40001. Unique
indexes are rebuilt before the others, and a failed rebuild no longer doubles the delay before the next one.

**Cost:** Until the rebuild, insertions and key changes in that table fail. Deletions and other updates work.

**Test:** `test_outdated_unique_index_accepts_duplicate` in `tests/integration/upgrades/test_outdated_expressions.py`.
