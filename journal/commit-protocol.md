# Decision placement and the commit protocol

## Problem

A transaction over several shards needs one durable decision that survives its coordinator. The
hottest listing's lock is held until that decision is durable, so every sequential step counts.

## Options

| Decision stored in | Sequential syncs | Recovery without the coordinator | Tried |
|---|---|---|---|
| A coordinator's log (Citus) | 2, plus replication of that log | No | No |
| etcd | 2, and 3 ms for each put | Yes | No: 50,000 puts/s is etcd's published ceiling |
| The home shard, with its own writes | 2 | Yes | Built; now only for DDL and more than 6 shards |
| Nowhere: committed if all votes exist, which the home shard lists | 1 | Yes, by asking every participant | Built; the default |

The home shard is the first shard that the transaction locks. For a checkout that is the listing, so
the hot lock is released by the decision itself and does not wait for the second phase.

## Details that were decided while building it

- **One mechanism for "aborted".** A participant's question does not strictly need a log entry: the
  home shard could drop the transaction from memory and check its lease. A client's question does,
  because an autocommit request can still be in flight. Logging a fence in both cases leaves one code
  path, and the log entry doubles as proof that the answering primary is current.
- **Counting requests instead of a "continuation" flag.** A flag fails with pipelined requests: the
  first one's writes can be lost in a failover while the second, also sent as "first", creates new
  state, and the commit then succeeds with half of the rows. A per-shard count has no such case.
- **Participants release locks before their own commit entry is durable.** The decision is durable on
  the home shard, and a successor's entries follow in the same log. This removes one sync from the
  hold time of the seller's row.
- **The plan travels in every request.** The starting design sends a plan id. A point statement's
  fragment is a few hundred bytes, and workers cache its decoded form by content, so there is no
  cache protocol to get wrong across reconnects and failovers. Its cost was not measured separately.
- **Deleting decisions needs no acknowledgements.** Instead of tracking participants per
  transaction, a periodic round finds the timestamp below which nothing is prepared anywhere.

## What failed

- **Bulk loads caused failovers.** The first load of 5 million orders took 17.9 s on a busy machine,
  a worker missed its heartbeats for 1.7 s, and the audit that followed got 40001. A
  `COMMIT_PREPARED` entry is 20 bytes but applies up to 2,048 rows, and apply slices were measured in
  bytes. With slices measured in time and at most 8 chunks in flight per loop, no later load failed
  over, also at a load average of 60.
- **A reserved id outlived its transaction.** The simulation's first run reported "committed" for
  writes that were absent, in most seeds. `tessera_next_xact_id` kept the id until a transaction took
  a lock. A statement that timed out earlier left it to the next one. Now a failure consumes the id.
  Read-only transactions still do not: drivers run them unasked, and the opposite mistake, "aborted"
  for a committed payment, would make a client pay twice.
- **An abort after 08007 discarded a decided transaction.** I had assumed that an abort to the home
  shard is always harmless after a commit request. It is not for a chunked transaction on a restarted
  home shard. The independent review found it; see simulation.md.

## Measured cost of the two syncs

16 cores of an AMD EPYC (family 25) virtual machine, skewed mix, six configurations of threads: 17,200
to 21,700 tps with 32 clients and 18,300 to 24,700 with 128, against 53,100 to 81,600 with uniform keys
and 384 clients. The hottest listing is in 1.26% of transactions, so its lock is held for 3.2 to
4.3 ms. Fewer or more event loops changed nothing. The hold time is three client round trips and two
replicated syncs; deciding in parallel with the prepares would remove one sync.

## One parallel round

All shards log a vote at once, and the home shard's vote lists the others. Conditions are those of
hot-rows.md: three runs each, with both forms switched in one running cluster.

| Load | Sequential | Parallel |
|---|---|---|
| Skewed mix, 32 clients, without early release | 21,322 / 21,342 / 22,470 tps; lock held 3.1 ms | 24,170 / 24,699 / 25,322; 2.5 ms |
| Transfers, 32 clients, without early release | 2,433 / 2,701 / 2,392 | 3,495 / 3,618 / 3,327 |
| Uniform mix, 320 clients | 68,730 / 70,620 / 61,948; checkout's p99 19-23 ms | 74,217 / 75,476 / 70,324; 16-19 ms |
| Skewed mix with escrow, 256 clients | 64,420 / 66,784 / 62,614 | 68,457 / 68,748 / 63,286 |
| Simulation, one listing, round trips of 0.2, 1 and 4 ms | 178, 119, 39 commits/s | 238, 148, 47 |

I expected the uniform mix to lose, since a checkout logs six entries instead of five, and planned to
use the parallel form only under contention. It gained instead, so there is no such rule.

What it took to remain presumed-abort 2PC:

- **The participants answer the same question as the home shard**, with the same fence. The only new
  answer is "voted". The verdict is a function of durable votes and fences, so the home shard logs
  nothing before it answers.
- **A vote cannot be taken back.** A shard used to abort a preparing transaction when its coordinator
  disconnected. With a vote in the log, another shard could count it in between.
- **A prepare without an answer is no longer a refusal.** The coordinator resolves it like a commit.
- **Participants record the commit too**, or the home shard would take a finished one for a missing
  vote. A checkout therefore stores three decisions.
- **"Unavailable" overrides "in progress".** The unavailable shard can hold a fence that was already
  reported as `aborted`. I found this by reading, before any test did.
- **Shards without writes must vote**, so a statement over all 2,048 shards stays sequential.

The price is availability: an interrupted commit keeps its locks until all of its shards are back.
`tessera.parallel_commit = off` is for users who prefer the other side of that.

## The second phase

Uniform mix, 512 clients. The outcome messages and the `COMMIT_PREPARED` entries already share a
write and a sync with whatever else their loop iteration produces. Delaying them further:

| Variant | Transactions/s | Without it, in the same cluster |
|---|---|---|
| Outcome messages wait up to 0.5 ms for another message (a temporary patch) | 121,116 / 138,832 / 129,785 | 117,645 / 127,645 / 130,452 |
| Entries wait up to 2 ms for another flush (a temporary patch) | 128,468 / 143,343 / 134,012 | The same |
| Entries wait for their loop's next entry (e8ec3c7, removed) | 114,705 / 122,960 / 116,620 / 121,797 / 116,262 / 129,660 | 115,833 / 129,488 / 121,806 / 125,081 / 122,390 / 130,643 |

The second row looked like a gain of 8%, so I built the third. But those variants had always run
later after the load than their control. In the order A B B A, deferring lost all six pairs, by 3% on
average. The first row has the same bias, and would lengthen lock waits. Neither is kept.

The cost of decisions was not measured by itself. The uniform figures above include the participants'
additional records.
