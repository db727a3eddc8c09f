# FOR KEY SHARE returned half of the transaction that it waited for

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** A transaction locked two accounts `FOR UPDATE` and made a transfer. A waiting `FOR KEY SHARE` query
returned the first new balance and the second old one. Release 0.2 does the same.

**Cause:** As in PostgreSQL, that mode returns a newer version only if its writer had the `UPDATE` lock. The worker
inferred that lock from its own wait, and it waited only for the first row.

**Fix:** A primary keeps the keys and commit timestamps of about 1,100 such writes. For older ones, spilled rows and commits of an earlier
primary, it keeps the timestamp up to which each relation's entries can be missing. A `FOR KEY SHARE` statement with an older snapshot runs again if
a row has changed in a column that it reads. The check of a referenced key reads no such column.

A first fix used 128 hash buckets. An independent model run found that their collisions returned part of an ordinary commit. Marking the history of
key changes incomplete at each eviction was discarded too, because it gave 40001 to `FOR UPDATE` queries.

Deletions get no entry. At first a large `DELETE` evicted the others, which gave 40001 to a waiting cursor.

**Cost:** Up to 192 KiB for each primary, and one more pass over a transaction's row locks. A statement that must run again gets 40001 in a cursor
or after it has returned rows.

**Tests:** `test_key_share_returns_part_of_commit` and the other `test_key_share_` cases in `test_key_locks.py`.

**Later:** An independent model run that tested the fix found that rows count as returned before they are sent. So a sorted query of 30 rows
can get that 40001 (`test_ordered_key_share_fails_after_large_commit`), as 15 of 179 did beside shard moves. The fix stays, because without it
21 of 219 returned a wrong sum.
The [version header](../row-identity.md#identity-in-the-version-header) has replaced the history, and with it that 40001.
