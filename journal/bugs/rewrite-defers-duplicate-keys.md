# ALTER TYPE left duplicates of a deferred key until the commit

**Found by:** an independent model run that tested schema changes.

**How it showed:** A type change that made two keys equal succeeded, and the transaction could read both.

**Cause:** The copy wrote its keys like an `INSERT`.

**Fix:** `ALTER TABLE` verifies the table's pending keys after a rewrite.

**Cost:** The keys are verified twice.

**Tests:** `test_rewrite_defers_duplicate_of_deferred_key`.
