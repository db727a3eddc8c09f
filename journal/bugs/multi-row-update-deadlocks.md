# A multi-row UPDATE deadlocked with updates in key order

**Found by:** the project's own records (K37).

**Symptom:** `UPDATE ... WHERE id IN` gave 40P01 beside transactions that update the same rows one by one in key
order.

**Cause:** It locks its shards concurrently in every attempt. It is the preferred victim 16 times, and then the other
transaction can be the victim.

**Fix:** After a deadlock, the statement reads the keys of its rows and locks them in primary key order, one shard at
a time, before it sends its usual request. It remains a preferred victim meanwhile, so transactions with another order
are no worse off. The same holds for `DELETE`, locking queries and their forms with joins. Statements with a volatile
condition, over 4,096 rows or over 1 MiB of keys still run as before.

**Cost:** Only after a deadlock: one more scan, and up to one round trip for each row.

**Tests:** `test_multi_row_update_deadlocks_with_ordered_updates`.
