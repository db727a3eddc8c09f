# Row expiry

Deleting old rows needed a client's cron job, and one large `DELETE` holds its locks until it commits.

| Option | Result |
|---|---|
| A compaction filter that drops old versions | Rejected on paper: no foreign key action, trigger, global index entry or feed, and replicas would differ |
| Repeat `DELETE ... WHERE key IN (SELECT ... LIMIT n)` | Rejected on paper: without an index, each batch scans the live rows again |
| One cursor `WITH HOLD` of the expired keys, then batches by key | Chosen. It is linear with or without an index, and only issues SQL |

With a development build on a loaded machine, 2,048 shards and a composite key, it deleted 3,000 to 5,800 rows per second, sleeps included.
That is below the rate at which the main job inserts orders at its peak. Several sessions per table would be the next step.

Three hazards shaped it:

- A trigger of the table runs in that session. After `SET ROLE`, it could `RESET ROLE` to the superuser, so the session logs in as the owner.
- A dump applies labels before it adds foreign keys. Parents would expire without their cascades, so the label takes the advisory lock.
- A pass outlives DDL. Each batch locks the table and compares its descriptor, so a renamed or reset table loses no row.
