# LOCK TABLE keeps a table that has lost its name during the wait

**Found by:** an independent model run that tested statements beside renames.

**Symptom:** After a wait for a swap of names, `LOCK TABLE` holds both tables. Beside repeated swaps, 97 of 165 transactions with
`LOCK t IN SHARE ROW EXCLUSIVE MODE` got 40P01, and so did 142 of 221 `ALTER TABLE` statements. PostgreSQL has no deadlocks.

**Cause:** `lock_table` resolves the name again without releasing the earlier lock. The path of `ALTER TABLE` has not been traced.

**Fix:** `LOCK TABLE` uses `resolve_and_lock`, which undoes the locks on a table that has lost its name.

**Test:** `test_lock_table_keeps_renamed_table`.
