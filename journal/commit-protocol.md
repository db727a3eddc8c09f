# Decision placement and the commit protocol

## Problem

A transaction over several shards needs one durable decision that survives its coordinator. The
hottest listing's lock is held until that decision is durable, so every sequential step counts.

## Options

| Decision stored in | Sequential syncs | Recovery without the coordinator | Tried |
|---|---|---|---|
| A coordinator's log (Citus) | 2, plus replication of that log | No | No |
| etcd | 2, and 3 ms for each put | Yes | No: 50,000 puts/s is etcd's published ceiling |
| The home shard, with its own writes | 2 | Yes | Built |
| Nowhere: committed if all prepares exist | 1 | Yes, by asking every participant | Not yet |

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
