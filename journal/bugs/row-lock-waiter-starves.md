# An UPDATE starved behind buyers with a foreign key

**Found by:** an independent model run that tested the transaction core.

**How it showed:** While buyers inserted an order and then updated its listing, another `UPDATE` of the listing waited
without limit; 1,459 buyers passed it in 4 s. Escrow increments did the same.

**Cause:** A foreign key check takes KEY SHARE, which ignores the queue. The buyer's update then counted as a holder's
upgrade, and upgrades go first without a limit.

**Fix:** An upgrade goes first to avoid a deadlock with the waiters that it blocks. A KEY SHARE lock blocks only
requests that delete the row, change its key or lock it `FOR UPDATE`, so it makes its holder's request an upgrade only
while such a request exists.

**Cost:** None.

**Tests:** `test_row_lock_waiter_starves_behind_foreign_key_upgrades`.
