# A view of 0.5 that combines an LSN with other text failed

**Found by:** an independent model run that tested upgrades.

**Symptom:** `coalesce(confirmed_flush_lsn, 'none')` and the like gave 22P02 or 42804 after the upgrade, and in a restore.

**Cause:** The columns had changed from `text` to `pg_lsn`, and a view is bound from its text.

**Fix:** In a stored or dumped query, an LSN is cast to text where it meets a string that is no LSN. Its other comparisons stay numeric, and new queries are refused as in PostgreSQL. An array literal of such strings after `ANY` still gives 22P02.

**Cost:** None.

**Tests:** `test_dumped_query_combines_lsn_with_text`, `test_upgrade_breaks_view_over_slot_lsn`.
