# A deferred NOT VALID key was skipped after its table was distributed

**Found by:** an independent model run that tested schema changes.

**How it showed:** A row without a parent committed.

**Cause:** The check took the rows that the rewrite had loaded for exempt older ones.

**Fix:** After a rewrite in the same transaction, every row with the pending value counts as written.

**Cost:** An exempt older row with that same value can then give 23503.

**Tests:** The reproduction `deferred_key_skipped_after_distribution`.
