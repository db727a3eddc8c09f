# Transactions that exceed memory

## The problem

A transaction's locks and writes stayed in the lock table until it committed. On workers of 256 MiB, an
`UPDATE` of a million rows of 120 bytes failed with 53200. Readers also waited while a large commit was
logged and applied, for a time proportional to its size.

## The design

[src/transaction/README.md](../src/transaction/README.md#spills) has the mechanism and its safety argument.
The alternatives were compared on paper, and only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| Where the rows go | A local file, logged by `PREPARE`; or a replicated private relation | The relation. With a file, readers wait while the whole transaction is logged |
| How the owner uses a spilled row | Each operation combines two sources; or the row is loaded into the lock table | Loading, which leaves rechecks, unique checks and escrow unchanged |
| How others wait for it | Load it on the owner's behalf; or wait for the owner | Waiting. A loaded entry would need a position in the owner's undo log |
| Savepoints | Rewrite the spill; or tag with levels | Levels, so a rollback costs nothing per spilled row |
| Who merges | Each replica; or the primary through the log | The log. It sends the rows twice, but replays, copies and checkpoints need nothing new |
| Writers after the commit | Wait for the whole merge; or merge their batch first | Their batch, at one log round trip |

The first sketch had a bloom filter per run in memory, which grows with the transaction. One key range per
relation and the store's own filters replace it.

## What failed

- The first simulation run had corrupt indexes and a merge that never ended. Deferrable constraints lock a
  prefix of their entries' keys, and the store needs prefix-free keys. Spill keys are now escaped.
- One seed in 150 looped forever. A deadlock victim's undo woke the waiters for its spilled locks, which
  waited again under new ids, so the retry policy never saw a wait outlast an undo. The id is now kept.
- Incrementing an escrow column of 200,000 rows took 73 s. The increments that cannot spill kept the
  transaction above its share, and every 16 KiB of growth visited all of them. An eviction now needs growth
  in proportion to the rows in memory, and the same test took 9 s.
- A worker of 256 MiB reached 268 MiB in a test with four merges per loop. Merges are now two per loop, and
  take memory from the caches.
- `SPILL` entries raised the shard's newest timestamp, so the statement reread every row that it locked.

## Measurements

Single runs on one 32-core machine with a load average of 70 to 100. Four workers and a coordinator have
256 MiB each, with 16 shards and 3 replicas. Rows have 120 bytes. The `UPDATE` starts right after the
`INSERT`, so it includes that statement's merge. CPU time is the sum over all nodes.

| Rows | Statement | Seconds | CPU seconds | `COMMIT`, ms | Peak RSS of a worker, of the coordinator |
|---|---|---|---|---|---|
| 1 million | `INSERT ... SELECT` | 6.3 | 20 | 70 | 113, 98 MiB |
| 10 million | `INSERT ... SELECT` | 99 | 352 | 40 | 191, 103 MiB |
| 1 million | `UPDATE` | 15 | 53 | 30 | 155, 83 MiB |
| 10 million | `UPDATE` | 163 | 750 | 30 | 195, 73 MiB |

Ten times the rows took 14 to 18 times the CPU time. Compaction was prominent in one profile, as for
[rewrites](staged-rewrites.md). Before the rereads were removed and merges paused for the store's backlog, the
large `UPDATE` took 287 s and 1,125 CPU seconds. In that run, a full scan beside the merge took a worker to
267 MiB, above its budget. That scan has not been repeated.

## Not built

- The coordinator keeps the keys of pending foreign key checks and of deferrable unique constraints in memory.
- A row keeps the write of every statement, because a worker does not know which of them a cursor needs.
- Spills and merges do not yield to foreground traffic as loads do. The mix beside them was not measured.
