# What real clients found

The SQL layers had been tested against an in-memory cluster. `tests/sql`, `tests/isolation` and
`tests/clients` run them on real processes, with PostgreSQL 15 as the oracle.

## Following a changed primary key

Rows are stored under their primary key, so changing it is a deletion and an insertion. A
`READ COMMITTED` statement that waited for such a row found it deleted and skipped it. PostgreSQL
follows the row.

| Option | Why not, or why |
|---|---|
| 40001 for every concurrently deleted row | Breaks the common case of two sessions deleting one row. |
| A forwarding key in the stored deletion | Survives failover, but changes the storage format, and cannot describe a key that another row takes in the same transaction. |
| A bounded history in the primary's memory (chosen) | No format change, and no work for transactions that change no key. |

The history records each transaction's net change, for the key that a row left and also for the key
that it reached. Without the second record, a waiter for a deleted row would find the row that took
its key, and return that row twice. Where the history is incomplete (192 KiB per shard, or after a
failover), any row that changed since the snapshot gives 40001, because a row that still exists
under the key can be another row.

## One slow query made a shard unavailable

The cancellation test scans 50,000 rows with a filter of several milliseconds per row. The client got
57014, but the workers did not: operators yield only between batches of 1,024 rows. Their event
loops stalled, and for more than 20 s other sessions got "shard 0 is unavailable".

A clock check per row in the filter would not cover projections, aggregates or assignments. Instead,
scans and `generate_series` start with 8 rows, and size each batch from the time that the previous
one took, parents included, with a target of 2 ms. The same test then passes.

Still open: one row whose expression takes seconds, a scan whose rows turn expensive after the batch
has grown, and expensive expressions above a sort, an aggregate or a gather.

## Measured on a shared machine with a load average above 60

- From closing a cycle of 2, 3, 4 or 5 transactions to 40P01, 20 cycles each: medians of 2.5 to
  2.6 ms, and maxima of 27.9, 4.0, 5.3 and 3.7 ms. Every cycle had exactly one victim.
- A client reading a 4 GB result at 10 MB/s: the coordinator's anonymous memory went from 11 to
  16 MiB and stayed there.
- COPY of 72 variants of a CSV file: the same rows or a rejection as in PostgreSQL. For 9 files with
  several errors the SQLSTATE differs, because fields are counted before they are converted, and
  constraints are checked later, on the workers.
