# The errors of statements that write many shards

## Unique keys that rows take from each other

PostgreSQL checks a unique key as it writes each row. A statement here frees its global keys before it takes any,
and deletes all moved rows before it inserts them. Only an `UPDATE` of one table without moves compared the rows'
order. So a join, a `WITH`, a new distribution value or `ON CONFLICT` could exchange two keys, which no order of the
rows permits. The last of these had not been known.

| Option | Assessment |
|---|---|
| Fail whenever a row takes a freed key | Some order gives that result, but `SET u = u - 1` would always fail |
| Always compare the rows' keys | Breaks the idiom that shifts keys through a join with `ORDER BY` |
| Search for a cycle (chosen for joins and `WITH`) | Accepts exactly what some order accepts. Its edges need memory |
| Compare keys, or input positions (chosen where the order is known) | Gives the result of an undistributed table |

Comparing keys was at first applied to every `UPDATE` of one table. That rejected `SET id = id - 1` on a table without a primary
key, whose row keys are ordered by shard, and `SET id = id || 'x', code = code - 1` on one with random keys. PostgreSQL accepts
both, and so did the earlier code. These now search for a cycle, which starts only if the key order is not valid.

Workers report each freed and taken key, local ones included, because a cycle can go through several indexes. The
coordinator sorts them with the executor's external sort. A large `UPDATE` also holds its unique insertions in a file until
all deletions are done. Before that, `SET u = u - 1` could fail once the changes exceeded one batch.

## The first error of a COPY

The wrong guess was that PostgreSQL reports the first invalid line. It buffers 1,000 rows or 64 KiB, and checks
their unique keys last. So a duplicate in line 2 loses to an invalid integer in line 3, but wins against one in line 2,000.

Checking `NOT NULL` and `CHECK` on the coordinator would mirror that, on the one thread that limits `COPY`. Instead each row's
ordinal has its line and the first line of its buffer, so that any node can rank two errors. Four places lost the first error:

- A worker stopped at the first error in shard order. It now continues with the earlier rows of its other shards.
- The coordinator took the first response, and threw an input error before the earlier rows were checked.
- A failed request dropped the global entries of its earlier rows.
- Chunks in flight could overtake each other, and then named the first of two equal rows.

For the last one, a worker first ran all chunks of a transaction in order of arrival. That hung when a refused chunk
was sent again behind a later one whose results had not been fetched. Only chunks with a common shard now wait.

A test compares random inputs with five invalid lines with PostgreSQL. It found that an input error was ranked before
the last chunk had ended. Foreign key values carry the position of their first row, and after a violation
only earlier positions are checked.

## Fewer round trips

Global indexes were written one at a time, so that two equal rows could not deadlock. They are now written at once, and a
deadlock's victim repeats its statement in order, as a multi-row `INSERT` already did.

That retry does not prefer a foreign key check as the victim. So concurrent checks use `SKIP LOCKED`, and are undone
and repeated in order if any row is missing. Each value is a request to one shard, which needs no snapshot round.
Checking a colocated key inside the `INSERT`'s request would save two more round trips, but needs a second
relation lock in one request, and was not built.
