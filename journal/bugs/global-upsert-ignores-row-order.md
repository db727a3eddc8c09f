# An upsert on a global index locked its rows in any order

**Found by:** an independent model run that tested clients and application transactions.

**Symptom:** 16% of the transactions that upserted keys in ascending order got 40P01 (part of B79).

**Cause:** After a deadlock, an `INSERT` runs again and locks its rows in order. The operator for global arbiters ignored that.

**Fix:** It then sends its first 4,096 rows one at a time.

**Cost:** Two or three round trips for each of those rows, only after a deadlock.

**Tests:** `test_global_upsert_repeats_in_row_order`.
