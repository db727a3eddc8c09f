# SERIALIZABLE gave 23505 for a deferrable key that it had read as absent

**Found by:** an independent model run that tested the transaction core.

**How it showed:** The client got 23505, which it does not retry, where PostgreSQL gives 40001.

**Cause:** The check of a deferrable key runs at READ COMMITTED, and only a SERIALIZABLE statement compared the read set
after a duplicate.

**Fix:** The transaction's level decides.

**Cost:** None.

**Tests:** `test_serializable_deferrable_duplicate_gives_23505`.
