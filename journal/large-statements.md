# Statements on ten times the memory

## The problem

Earlier runs reported 12 to 43 times the time for ten times the rows, and spills had only been tried at about the
cluster's memory. The coordinator also kept the keys of pending checks in memory.

## Pending keys

| Option | Assessment |
|---|---|
| Validate the whole table by a join | Costs the table's size, not the statement's, and locks no referenced row |
| Check each batch at once | Wrong if a later row of the statement is the referenced one |
| Write sets of 4 MiB to a temporary file (chosen) | Checks and actions already ran in batches. A value in two sets is only checked twice |

`ON UPDATE CASCADE` is the exception: if one row takes another's key, a later batch moves the same referencing
rows again. An external sort finds out whether that happens, and only then are the values read back into memory.

## Measurements

`bench/run maintenance/large_statements` with two workers and a coordinator of 256 MiB each, no replicas and 64 shards. Rows have 800
bytes that compress very well, so 10 million are ten times the memory. These are single runs at a load average of 60 to 500. The
workers' CPU time includes the scan that checks the result, and the merges and compactions until then.

| Statement | Seconds: 1 million, 10 million | Workers' µs per row | Peak MiB at 10 million: coordinator, worker |
|---|---|---|---|
| `COPY` | 7, 219 | 22, 28 | 129, 159 |
| `INSERT ... SELECT` | 7, 171 | 27, 31 | 136, 188 |
| `TRUNCATE` and `COPY` | 8, 176 | 21, 26 | 145, 209 |
| Global unique index | 2, 93 | 11, 31 | 120, 219 |
| `ALTER TYPE` | 8, 139 | 26, 26 | 171, 232 |
| `CREATE TABLE AS` | 9, 200 | 19, 21 | 197, 223 |
| `create_distributed_table` | 12, 167 | 30, 28 | 160, 224 |
| `ADD PRIMARY KEY` | 13, 153 | 28, 36 | 160, 234 |
| `UPDATE` | 11, 141 | 37, 43 | 123, 221 |
| `DELETE` | 9, 113 | 35, 46 | 138, 227 |

The CPU time per row grows by at most a third, except for the unique index, which reads once for each key after its hashes
have been evicted. The elapsed time is not: a small statement ends before its compactions, and a large one waits for them,
at about one core per worker. In a profile of 6 million rows of 300 bytes, the event loops' time per row was flat, and that of the
other threads grew from 6 to 15 µs. No step was quadratic. These runs precede the larger level 0 for bulk writes.
With it, `INSERT ... SELECT` took 7 and 127 s, and `ALTER TYPE` 16 and 153 s, at 31 and 48 µs per row.

With a foreign key to 10 million distinct rows, the large `INSERT ... SELECT` took 322 s and peaked at 162 and 243 MiB.
`pgbench -i -s 400` on one worker and one coordinator took 422 s, at 136 and 210 MiB. A restore of `pg_dump` was run only with 1 million rows.

Indexes in random order cost much more, because each entry needs reads in the table and in the spill. They were
measured only on rows of 70 bytes, in µs per row of the workers' event loops:

| Constraint | `INSERT ... SELECT` of 0.6 million, 3 million rows | Peak MiB: coordinator, worker |
|---|---|---|
| Foreign key | 4.3, 3.0 | 116, 242 |
| Global unique index | 14, 23 | 134, 187 |
| Deferrable global key | 21, 39 | 191, 189 |

Sorting the entries before they are written would remove most of those reads, and was not built.

A failed `INSERT` of 2 million rows had 316 MiB in the store at its error, and 1 MiB 30 s later.

## COPY on several threads

The event loop now only finds the ends of lines, and blocks of 1,024 lines are split and converted on the computation
pool. The loop converts a block itself if no thread has started it, so a small `COPY` changes no thread, and a full pool delays nothing.
Converting on the workers was rejected, because routing and defaults need the converted values first.

Two alternating runs of `bench/run maintenance/operations` with 5 million orders, on the same loaded machine. The second
build also has other changes of the same day.

| | Before | After |
|---|---|---|
| Coordinator's loop, µs per row | 1.1 to 1.5 | 0.7 to 0.8 |
| `COPY` into an existing table, s | 14.5, 15.1 | 11.6, 11.7 |
| `TRUNCATE` and `COPY`, s | 9.4, 9.7 | 7.5, 7.6 |

On an idle machine of 8 slower cores, the first 3.3 million rows took 4 s. The transaction then reached its 1 GiB on
all workers at once, and the input stopped for 4.5 s while they spilled, with half of the CPU time in flushes and compactions. Spilling
in small steps would overlap that with the parsing, but would write every row twice. It was not tried.
