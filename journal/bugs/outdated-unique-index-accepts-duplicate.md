# A unique index accepts duplicates until its rebuild after an upgrade

**Found by:** An independent model run that tested the fixes of backups and upgrades.

**Symptom:** After an upgrade from 0.2, a unique index on a `regexp_replace` of `[[:punct:]]` accepted a copy of a row
with non-ASCII punctuation while another index was being rebuilt. If the rebuild fails, duplicates are accepted until
`REINDEX` succeeds.

**Cause:** Writers look up the key of the corrected function among the entries that the earlier release computed.

**Fix:** Open.

**Test:** `test_outdated_unique_index_accepts_duplicate` in `tests/reproductions/backups/test_outdated_expressions.py`,
an expected failure.
