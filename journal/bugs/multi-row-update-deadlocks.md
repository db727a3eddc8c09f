# A multi-row UPDATE deadlocked with updates in key order

**Found by:** the project's own records (K37).

**Symptom:** `UPDATE ... WHERE id IN` gave 40P01 beside transactions that update the same rows one by one in key
order.

**Cause:** It locks its shards concurrently in every attempt. It is the preferred victim 16 times, and then the other
transaction can be the victim.

**Fix:** After a deadlock, the statement reads the keys of its rows and locks them in primary key order, one shard at
a time, before it sends its usual request. It remains a preferred victim meanwhile. The same holds for `DELETE`,
locking queries and their forms with joins. Statements with a volatile condition, over 4,096 rows or over 1 MiB of
keys still run as before.

**Cost:** Only after a deadlock: one more scan, and up to one round trip for each row. In one 6 s run on four rows,
40P01 fell from 29 in 92 commits to 0 in 1,629 beside ascending updates. Beside descending ones, whose order conflicts
with key order, it rose from 40 in 743 commits to 440 in 1,150.

**Tests:** `test_multi_row_update_deadlocks_with_ordered_updates`.
