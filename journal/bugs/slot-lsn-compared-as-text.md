# A slot's LSN was compared as text

**Found by:** an independent model run that tested clients and feeds.

**Symptom:** `confirmed_flush_lsn >= 'target'` was true for about 6% of the slots that were just behind the target, so a cutover script stopped waiting too early.

**Cause:** The columns of `pg_replication_slots` had the type `text`, and an LSN's low word has no leading zeros.

**Fix:** They have the type `pg_lsn`. Padding the text would have broken equality with the LSNs that clients format. Unlike in PostgreSQL,
the type is implicitly cast to `text` where nothing else fits, so that existing views and queries with text functions keep working.

**Cost:** Release 0.5 cannot read a table or view with a `pg_lsn` column.

**Tests:** `test_slot_lsn_is_compared_as_number`, and the SQL case `lsn_type`.
