# Ordered reads with a limit

## Problem

On a million rows in 2,048 shards, `ORDER BY created_at DESC, total LIMIT 20` took 96 times PostgreSQL's latency, and a page of `DISTINCT` values 240 times.
A worker loop visited its shards in turn and kept their top N rows. That gave its parents no order, so it served only a sort on exactly
an index's keys, directly below a `LIMIT`. Everything else scanned the table. With a filter, each of the first shards was read until it alone had N matches.

The roofline is one request to each loop, and one index entry and one row for each row that the loop sends.

## Design

A loop merges its shards' keys in a heap, and reads a row only when its entry is due. The key directory tells which shards have the first keys,
and up to which key the others have none, so a page of 20 opens about 20 of 512 shards. Without a directory, as under `SERIALIZABLE`, the merge opens all.
`Distinct` and `WITH TIES` already streamed, and needed only that order.

| Option | Result |
|---|---|
| Top-N passes over growing key windows | Rejected on paper. If one shard has the next keys, each window still seeks in all shards. |
| Merge rows instead of index entries | Only for a shard with reused keys or dead entries. It reads a row for each opened shard. |
| Buffer any row of a primary key scan | Rejected: 512 rows of 1 MB. Beyond 8 KiB, a shard keeps the keys and reads the rows again. |
| A streaming aggregate | Not needed. A limit that counts groups ends the input of the hash aggregate. |
| Merge the loops' streams on the coordinator | Rejected on paper. After a move, a loop's stream continues as several consecutive ones, which are not sorted together. Pages ([partial-reads.md](partial-reads.md)) are independent requests. |
