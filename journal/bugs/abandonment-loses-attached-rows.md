# An abandonment lost the rows of attached and detached tables

**Symptom:** If only some shards lost an `ATTACH` or `DETACH PARTITION`, rows of any age vanished.

**Cause:** Both commands copy rows to another relation and discard the source. Unlike a rewrite, they left no record for the repair.

**Fix:** Both write a `RewriteRecord` between two tables, and `ATTACH` retires its source. The root's repair copies the side that the catalog does not use to `NAME_unconverted`.
Repeating the copy would spare the operator that step, but the replay assumes one table with one column numbering. Delaying only the deletion of retired rows is not enough,
because a `DETACH` beside a default partition deletes them in its own transaction.

**Limit:** If the root is dropped after a lost `DETACH`, the log reports the missing rows, and nothing saves them.

**Tests:** `test_abandonment_keeps_rows_of_partitions`.

**Closed in 0.9:** [the replica barrier](../replica-barrier.md) has replaced the repair, and the tests above. The abandonment refuses, and if it is forced, so does the table.
