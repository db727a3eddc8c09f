# Ranges and exclusion constraints

A range is stored as a record of two bounds, each a position just below or above a value. Records already have an order, a hash and a key
encoding, and with these fields they are PostgreSQL's order of ranges. Every operator is then a comparison of bounds.

| Option for `EXCLUDE` | Result |
|---|---|
| A GiST on the key-value store | Rejected on paper: its page splits would need locks of their own |
| Scan all entries with the same `=` keys | Rejected on paper: linear in a room's bookings for each insertion |
| Order those entries by their upper bound, and check the neighbors | Chosen. It reuses the lock and the late check of deferrable unique keys |

The price is one lock for all rows with equal `=` keys, where PostgreSQL waits only for overlapping rows.

A check stops at the first entry above its own, which relies on that entry being checked too. A function in `RETURNING` could insert a row, pass
its check behind the outer statement's row, and delete that row, so an overlap committed. The check of a deleted row now also covers the range of
the next entry.

| Option for `ON CONFLICT DO NOTHING` | Result |
|---|---|
| Probe at the statement's snapshot, and repeat the statement if the late check fails | Rejected on paper: the probe misses the statement's own deletions, and would skip a row silently |
| Lock and probe in a nested statement, as a trigger would | Chosen. It sees all writes, and costs four requests for each group of rows with different `=` keys |

The first version took 8.2 s for 10,000 rows of 1,000 rooms from `generate_series`. Any upsert with a global index had the same cause: that source
sizes its batches by time, which includes the upsert's requests, and shrank to one row. The upsert now fills its own batch, and takes 0.13 s
(single runs of a development build on a busy machine; PostgreSQL: 0.13 s).
