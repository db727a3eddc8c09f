# The trigger of an attached table got its columns in the root's order

**Found by:** comparing an audit trigger with PostgreSQL after `ATTACH PARTITION`.

**Symptom:** `INSERT INTO audit SELECT NEW.*` exchanged two integer columns without an error, but only if the statement named the parent table.

**Cause:** `NEW` and `OLD` had the type of the statement's table.

**Fix:** They have the type of the row's partition if it declares the trigger or has another order. Other partitions share the type of the statement's table,
so that a function is not planned again for each of 10,000 partitions.

**Test:** `partition_column_order.sql`.
