# Escrow columns

## The problem

A checkout holds the listing's lock for about 2 ms, so one listing sells about 470 times a second.
In the skewed mix the clients pile up behind the hottest rows: 17,700 tps with a p99 of 375 ms,
against 37,300 with uniform keys.

Letting increments share the lock is easy. The difficulty is that their commit timestamps come from
different home shards, so a row learns of a commit at 20 and then of one at 10, and a snapshot at 15
must include exactly the second.

## How to store increments

Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Delta versions in the store, merged below the oldest prepared timestamp | Every reader, the compaction filter and the shard copy would have to understand deltas and row encoding. The store also assumes that a key's versions are written in timestamp order: a buffered version hides stored ones. |
| Full versions, rewriting the later ones when a commit arrives late | Writes grow with the concurrency. One transaction in doubt for 4 s would rewrite 80,000 versions at 20,000 commits/s. Applying an entry would read the store, which a replay has already changed. |
| Commit in timestamp order, by holding a transaction until the older ones are decided | One transaction in doubt would hold all locks of every later one. |
| **Committed increments wait in replicated memory, and become full versions in order** | Chosen. |

The observation that makes the last one simple: a reader at T already waits for the transactions
that are prepared at or below T. Once they have ended, nothing can commit at or below T any more, so
all of those increments have been merged. No reader ever needs an unmerged one, and nothing in
`src/storage` changed. Replay is idempotent because each log entry carries the row as the log has it
at that point, so the merge never reads the store. That costs the same log bytes as an ordinary write.

Three conditions were needed, each found while writing down the invariants:

- The primary must advance its clock when it appends a commit, not when it applies it. Otherwise an
  entry in between gets a timestamp below a version that is already merged.
- Each chunk of a large prepare needs its own timestamp, for the same reason.
- A transaction with increments must end when its outcome is applied, aborts included. Other
  transactions apply their writes as soon as they hear the decision. Doing that for increments would
  need a second merger on the primary, and would write a wrong version if the entry were lost and the
  next primary's clock were lower. The price is one more log sync of lock time, which matters little
  for a lock that is shared.

## Waiting for an ambiguous outcome

Upgrading to the exclusive lock would have given queueing and deadlock edges for free, but it waits
for all pending increments when one would settle the question, and it blocks the deposit that would
let it pass. So the statement gives up its escrow lock and waits outside the queue for any increment
to end. That can starve, so the 17th ambiguous test takes the exclusive lock.

A transaction reserves the lowest and highest total that it has had, not only its current total.
This keeps its earlier totals valid outcomes, to which a savepoint can return.

The scan of an escrow update does not wait for prepared increments, since it uses no escrow value.
The rare fallback to the exclusive lock must then read the row again even if it has no version above
the snapshot.

## Measurements

An otherwise idle 32-core AMD EPYC virtual machine. A default cluster (4 workers, 2 coordinators,
2,048 shards, 3 replicas) on 16 cores, and `tessera bench` with 128 clients on the others. 200,000
buyers, 1,000,000 listings, 100,000 sellers. `bench/locks/escrow.sh -c 128 -j 8 -T 5 --warmup 1` ran three
times on a fresh cluster, and alternates the two modes. All audits were exact.

| Load | tps without | tps with escrow | Ratio of medians | p99 without, with (ms) |
|---|---|---|---|---|
| Mix, uniform | 37,312 / 35,053 / 38,167 | 32,432 / 38,141 / 36,461 | 0.98 | 21-24, 25-29 |
| Mix, skewed | 17,720 / 19,901 / 17,367 | 37,624 / 39,229 / 37,563 | 2.1 | 328-387, 28-29 |
| Transfers | 1,120 / 1,281 / 1,198 | 18,929 / 20,701 / 18,325 | 16 | 770-852, 24-29 |
| Checkouts of one listing | 467 / 508 / 433 | 15,950 / 15,240 / 14,433 | 33 | 267-342, 18-24 |
| The same, 384 clients | | 23,331 / 22,080 / 25,285 | | 29-31 |

- With escrow, skew costs nothing: the skewed mix runs as fast as the uniform one. Transfers went
  from about 600 deadlock retries per run to none.
- Missed: checkout's own p99 in the skewed mix is 41-43 ms, against a target of 20. It is 31-35 ms
  with uniform keys and no escrow, so most of it is not lock waits. One listing exceeds 20,000
  commits/s only with a p99 of 30 ms.
- The commit before this feature ran the uniform mix at 36,143 / 37,429 / 39,218 tps, so tables
  without escrow columns lose nothing measurable.
- On a shared machine with a load average of 45, one listing reached only 5,700 commits/s.

## Testing

In the simulation, transfer n also adds 10^n to a numeric escrow column. Any single row that is read
then lists the transfers that it includes, and a doubled one shows as the digit 2. The first 5,000
seeds (1.17 million acknowledged transfers, 3,035 prepared transactions committed after a failover,
16,718 shard copies) found no violation. Neither did 6,000 more, half of them with shard moves
(about 50,000 completed moves), nor 2,000 that also roll back to savepoints.

That made the test suspect, so ten protections were removed one at a time (`mutations.toml`). Random
seeds caught eight within 29 seeds. The chunk timestamps and the second read of the fallback needed
directed schedules. The first attempt at the chunk test passed without the protection: the versions
were written out of order, but the older one was in the write buffer and hid the newer, wrong one
until the next flush.

## After the parallel commit

With the changes of commit-protocol.md and hot-rows.md and a row cache, on the same kind of machine,
the skewed mix with escrow runs at 117,370 / 119,120 / 121,089 tps with 512 clients and a checkout p99 of
16 to 18 ms. One listing reaches 23,107 / 21,527 / 22,859 commits/s at a p99 of 13 to 16 ms with 192
clients, and 24,000 to 27,000 at 17 to 23 ms with 256. The escrow code itself did not change.
