# Hot rows without escrow, and overload

## Problem

The hottest listing is in 1.26% of the mix, so its lock caps the cluster at 79 / hold time. The skewed
mix ran at 21,000 tps, and 52,000 needs a hold time of 1.5 ms.

Unless stated, figures are three runs of 2.5 to 3 s on an idle 32-core AMD EPYC virtual machine, with
the servers on 16 cores and 200,000 buyers. Temporary switches selected the variants in one running
cluster. Every audit was exact.

## Where the time went

Timestamps from a temporary patch, for checkouts that had waited for the listing. Means in µs.

| Step | Hops | At first, 21,000 tps | At the end, 54,000 tps |
|---|---|---|---|
| Lock granted, `UPDATE` answered, `INSERT` sent | 3 | 289 | 290 |
| `INSERT` answered, seller's `UPDATE` sent | 4 | 360 | 419 |
| That answered, `COMMIT` at the coordinator | 4 | 346 | 430 |
| `PREPARE` arrives | 1 | 114 | 145, **released** |
| Logged on a majority | 2 and a sync | 972 | |
| Votes return, decision arrives | 2 | 187 | |
| Logged on a majority | 2 and a sync | 849, **released** | |
| Total | | 3,117 | 1,284 |

Executing a statement takes 12 to 20 µs, and so does passing the lock on, so neither was worth
changing. The two replicated syncs were 58%. The floor for an interactive checkout is the first 12 hops.

## Each step by itself

| Variant | Skewed mix | Transfers, 32 clients |
|---|---|---|
| At first | 21,322 / 21,342 / 22,470 (32 clients) | 2,433 / 2,701 / 2,392 |
| Only early release within the home shard's log | 21,760 / 23,015 / 22,745 (32) | |
| Only the parallel round | 24,170 / 24,699 / 25,322 (32) | 3,495 / 3,618 / 3,327 |
| The parallel round and release at the vote | 36,582 / 41,160 / 41,927 (64) | 5,330 / 5,094 / 5,433 |
| And lock holders first in hot queues | | 5,794 / 5,988 / 5,491 |
| And the first deadlock probe at once | | 5,772 / 6,345 / 5,944 |
| The same, after the row cache was added | 46,691 / 47,888 / 46,879 (80) | 5,881 / 6,251 / 6,315 |
| **And conditional votes** | 55,084 / 54,270 / 55,260 (80) | 10,884 / 10,793 / 11,087 |
| And a holder's coordinator polls instead of sleeping | 55,592 / 56,273 / 56,287 (80) | |
| And its workers poll too | 55,976 / 56,957 / 55,392 (80) | |

The skewed runs of the fourth row also had the two changes below it. With 32 clients, the faster
variants are limited by the clients and not by the lock.

With 1,000,000 buyers, the skewed mix reached only 47,877 / 48,794 / 48,156 tps (88 clients, p99 8 to
10 ms), which misses 52,000. Those runs came 5 s after the load, with a cold row cache and with the
deferred entries of commit-protocol.md. I have not separated these causes from the data size.

The network was varied in the deterministic simulation (`hot_row_benchmark`), where code takes no
time and clients are 0.2 ms from their coordinator. Cells are commits/s at round trips of 0.2, 1 and
4 ms between nodes.

| Variant | One listing | Transfers | One row, autocommit |
|---|---|---|---|
| At first | 178, 119, 39 | 2,135, 904, 264 | 851, 561, 221 |
| Only early release within the home shard's log | 258, 146, 47 | 2,498, 1,028, 296 | 14,534, 9,397, 3,641 |
| Only the parallel round | 238, 148, 47 | 2,654, 1,212, 352 | 851, 561, 221 |
| Both | 393, 248, 79 | 3,142, 1,810, 550 | 14,534, 9,397, 3,641 |
| And lock holders first | 393, 248, 79 | 3,235, 2,052, 680 | The same |
| And the first probe at once | 393, 248, 79 | 3,206, 2,035, 675 | The same |
| And conditional votes, with 1,000 sellers instead of 100,000 | 758, 270, 79 | 3,018, 1,687, 558 | 27,660, 11,620, 3,655 |

The last row's transfers and autocommit figures are not comparable with the others, because the
table and the replication code had changed. At 4 ms, a listing's 79/s is three round trips, the floor.

## Decisions

- **Holding back every dependent answer gains nothing for interactive transactions.** The successor's
  `UPDATE` would wait as long as before. But the answer to a checkout's `UPDATE` is a row count and two
  columns that no checkout changes. So an answer is held only if it differs between the two outcomes.
- **Release within the home log alone moved the queue to the seller's row**, which the same
  transactions lock, and whose lock lasted until the second phase. Releasing at the vote frees both.
  It makes aborts cascade, which is acceptable because a voted transaction aborts only after a fault.
- **A row lock is also a mutex.** A successor could reach another shard before its predecessor's
  `PREPARE`, and miss a write there. Releasing only after all shards had acknowledged the request would
  add two hops. Requests carry the predecessors' ids instead, transitively, pruned at each commit.
- **Conditional votes.** With the successor waiting to log its vote, the trace showed a cycle of
  1.8 ms, of which 0.45 ms was that wait. Logging at once needs three more rules: an abort voids the
  dependent votes, a commit raises their timestamps, and a new primary restores and finishes them in order.
- **A wrong shortcut.** A successor first preferred the stored version if that had a higher timestamp
  than the provisional one. With conditional votes, an older holder's commit can exceed a newer holder's
  vote, so that would have lost an update. It was removed before conditional votes first ran.
- **Lock holders first** cut the deadlocks of a transfer run from about 70 to about 4. It starts only
  after 16 waits, so that a few sessions see PostgreSQL's order. With so few deadlocks left, the
  immediate probe is within the noise.
- **Polling** gained 2% for about a core per hot row, and was not kept.
- **Not built:** preparing while the client thinks, and sending the vote with a pipeline's last
  statement. The first would overlap a sync that is no longer in the hold time. The second would save
  2 of a pipelined checkout's 6 hops, but the main job's checkout needs its first result and cannot be
  pipelined.

## Overload

Each connection runs one statement at a time, so queues were bounded, but they sat in socket buffers,
where nothing could refuse a request or let a lock holder pass. A limit on concurrent statements was
rejected on paper: 1,000 waiters for one row would occupy it. Instead, a loop starts a limited number of
new transactions per iteration. Uniform mix, 1,000,000 buyers:

| Limit per iteration | 512 clients | 2,048 clients | 512 clients beside 1,000 waiters |
|---|---|---|---|
| None | | 132,440 / 121,441 / 132,924; p99 54-55 ms | |
| 64 | 120,404 / 119,828 / 126,784; p99 14-15 ms | 116,426 / 117,556 / 108,730; p99 72-84 ms | 111,704 / 118,804 / 126,418; p99 14-15 ms |

The limit of 64 cost about 10% at 2,048 clients, presumably through smaller batches, so it is now 256.
That value has not been measured. No run waited long enough to be refused; a unit test covers that.

10,000 idle connections with two prepared statements each raise a coordinator from 49 to 103 MB.

A first comparison suggested that the limit gained 20% at 512 clients. That was the position of the run
after the load again (commit-protocol.md); a second one in the order A B B A showed no clear difference.

With each write asking for its id first (`--request-ids`, 512 clients), against 109,355 / 116,156 /
117,652 tps for a `SELECT 1` in the same position: 97,805 / 112,704 / 121,782 when the call names the
home shard, and 90,570 / 92,108 / 97,710 when it does not, which makes every write a multi-shard commit.

## Testing

Of 23 new mutations, random seeds and the first directed tests caught 21. The two others concern
versions that recovery writes out of order, which later reads did not reveal, so their tests inspect
the log. Two older mutations went undetected because their scenarios now committed in
parallel; those scenarios select the sequential form.

`Cutover.RedirectsTheWaitersOfAHotRow` failed after early release: its 500 autocommit clients no longer
queued, and wrote 90,000 times a second, more than the simulated target could apply. They now lock the
row with `FOR UPDATE`, which restores the queue that the test is about.

## 1,000 waiters that did not wait

`overload.py` showed the mix at half its rate beside 1,000 waiters for one row, which release 0.1 had not. A second run gave
48,000 against 101,000 transactions/s, and a profile had no lock function near its top. The script's transactions were plain
increments, which now [speculate](speculative-increments.md). Nobody waited: the 1,000 clients ran 9,000 transactions/s of four
statements each, and took their share of the saturated coordinators. The script now measures both cases. Its waiters
read the new value, and so need the exclusive lock.

On an idle machine, runs of 3 s gave 150,000 transactions/s with a p99 of 12 ms alone, 115,000 with 23 ms beside the waiters, and 51,000 with 76 ms beside the
increments, of which 20,000 committed per second. The waiters' run is like the runs there that met a flush or compaction, and I did not separate the two. On a
busy machine, the rate was 19,400 alone and 21,700 beside the waiters, with a p99 of 113 and 106 ms.

With 1,000 pending increments, the linear searches of `Lock` and `ClaimSet` are 26% of the workers' samples, or about 7 µs per transaction. I left them.

## Default tables

The skewed mix ran at 0.82 times PostgreSQL on default tables, and at 0.79 as procedures, because both speculation and early release needed the option.

| Question | Options | Choice |
|---|---|---|
| Which transactions are non-interactive? | Parse ahead to the `COMMIT`, or assume it until something contradicts it | The latter. It covers routines, whose statements are unknown, and the policy learns the wrong guesses. |
| What follows a contradiction? | Revalidation, or a rerun | Always a rerun. A notice or savepoint cannot suspend for a revalidation, which can fail anyway. At most 1 of 17 attempts is wasted in a steady state. |
| What runs again? | The statement, or the protocol cycle | The cycle: one rewind of the input serves `CALL`, queries and pipelines. A routine therefore does not speculate after its `COMMIT`. |
| A lock probe meets a slow hidden transaction | The probe aborts it, or it limits its own duration | A limit of 500 ms, which needs no message. The first version limited each lock wait to 200 ms, so a long loop still gave probes 40001. |
| Who is a deadlock's victim? | The youngest member, or one with hidden increments | The latter. With the youngest, an interactive transaction got 40P01 from a cycle that the exclusive lock prevents. |
| Does a fault cause a rerun? | | No. It would double the time until a refusal. |
| Where does a successor wait for receipts? | Before its response, or before it reads the provisional version | Before it reads, so that a refused vote does not abort it. |

A default interactive checkout now holds its lock for 14 hops: the first 12 above, the receipt, and the release. That replaces 16 hops and a sync.
Receipts now go [directly to the row's worker](#receipts-between-shards-and-hot-locks), which saves one more.

`hot_row_benchmark 128`, in commits/s at round trips of 0.2, 1 and 3 ms. Each column shows one change by itself. The calls are limited by the 128 clients.

| Tables | One listing, interactive | One listing, `CALL` |
|---|---|---|
| Default, with both changes disabled | 423, 157, 61 | 551, 174, 64 |
| Default | 571, 208, 78 | 19,701, 13,370, 6,337 |
| With the option | 17,638, 13,099, 6,059 | 19,890, 13,259, 6,420 |

Development builds on 4 shared cores of a loaded machine, with 64 clients and 20,000 listings, in alternating runs of 3 s. The later build also has unrelated changes.

| Skewed mix | Before, tps | After, tps | Before, p99 in ms | After, p99 in ms |
|---|---|---|---|---|
| `marketplace` | 3,543; 3,532; 4,024 | 3,513; 4,224; 4,805 | 565; 590; 506 | 475; 377; 358 |
| `procedures` | 3,965; 4,037; 4,989 | 4,833; 5,127; 13,474 | 451; 444; 377 | 48; 45; 24 |

A rerun at first hung every real connection: the abort released the channel's mark before the rewind. The simulated client has its own loop, and
the first integration test used psycopg's pipeline and passed without a rerun. It now asserts that the counter of reruns has grown.

## Receipts between shards, and hot locks

The skewed mix ran at 1.1 times PostgreSQL on default tables, and the target is 1.5. **That ratio was not measured again**, because no idle machine was available.

| Where receipts go | Hops | Assessment |
|---|---|---|
| To the coordinator, which releases the rows | 14 | Before. Nine messages for three loops |
| **To the shards with updated rows** | 13, or 12 on one loop | Four messages for a checkout. The successor still waits before it reads, so a refused vote does not abort it |
| To the successor's coordinator, which withholds the answer | 12 | Not built. The other participants must know that coordinator before the commit, and the successor has read the version before all checks have passed |

Only shards with an updated row get receipts, so that an order's shard needs no connections from other workers. A lost or misrouted receipt
costs the successor a wait for the outcome.

| Change | Measure | Before | After |
|---|---|---|---|
| Receipts between shards | `hot_row_benchmark 128` on default tables: one listing's commits/s at 0.2, 1 and 3 ms | 571, 208, 78 | 613, 233, 89 |
| The first waiter asks the holder's coordinator for receipts | Its wait, if the row was free when the holder locked it | A log sync and two more hops | The receipts |
| A hot lock's holder bypasses the batches of the loop and of the shared link, and its loops poll | Not measured by itself | | |

The second change does not raise the saturated rate, since every holder there has waiters. It shortens the queue below that rate.

Real processes: two workers and a coordinator with one loop each, built with `-O2`, on four cores that they shared with the clients and with compilers.
Six clients bought one listing, in eight alternating runs of 1.5 s. The spread exceeds the difference.

| Commits/s | 0a6fdaca | All three changes |
|---|---|---|
| Alone | 1,123 to 1,804; median 1,387 | 1,131 to 2,025; median 1,536 |
| Beside 5,000 uniform transactions/s | 327 to 996; median 499 | 331 to 1,013; median 740 |

`mix_cpu` ran the default nodes with one loop each on those cores, three times for 4 s, alternating. With so few cores no loop polls, and the cores limit the mix.

| Thousand transactions/s | 0a6fdaca | All three changes |
|---|---|---|
| Uniform, 256 clients | 20.7, 22.5, 19.8 | 24.1, 22.4, 23.0 |
| Skewed, 48 clients | 13.2, 11.4, 13.2 | 14.1, 12.9, 15.0 |
| Transfers, 32 clients | 3.4, 4.2, 4.0 | 4.7, 4.0, 4.7 |

The uniform mix uses none of the changes, so its difference shows the noise and the effect of unrelated commits.

- **Why polling is back.** It once gained 2%, when nearly all loops polled anyway. They now sleep below 50% utilization, and the coordinators of the skewed mix are
  estimated to be near that. It is tied to `Lock::is_hot`, 16 waits without the lock becoming free, so that occasional contention at light load wakes no cores.
- **Not built: running a holder's coroutine first.** Its message still waits for the current iteration and for the reads of the next. I estimate the gain at a few µs per hop.
- **A gap in the tests.** The tables of the random fault workloads had `speculative_increments`, with which no receipt is sent. `KeepEveryPromiseWithReceipts` removes the option. 48 seeds passed.

## The hops of an interactive checkout

With round trips of r between nodes and c to the client, a queued checkout on default tables holds its listing for:

| Step | With confirmation rounds | With the timestamp quorum |
|---|---|---|
| The response to its `UPDATE` | r / 2 | r / 2 |
| The client's three further messages | 3c | 3c |
| The `INSERT`, and the seller's `UPDATE` | 2r, and 2r for their confirmations | 2r |
| The quorum round of the `COMMIT` | | r |
| `PREPARE`, and the receipts | r | r |
| **Sum** | 5.5r + 3c | 4.5r + 3c |

`hot_row_benchmark 32 'ALTER TABLE counters RESET (speculative_increments)'` agrees, in checkouts/s at 0.2, 1 and 3 ms. Its column "in the mix" adds the transfers, whose hottest seller is the listing's.

| Build | One listing | In the mix | The mix at 3 ms, transactions/s |
|---|---|---|---|
| With confirmation rounds | 474, 157, 58 | 428, 138, 52 | 4,100 |
| An unsafe experiment without them, and without a quorum | 613, 233, 89 | 543, 205, 78 | 6,200 |
| The same, and a waiter that holds locks overtakes on every row | 613, 233, 89 | 550, 207, 80 | 6,300 |
| **With the timestamp quorum** | 494, 175, 67 | 437, 147, 54 | 4,300 |

The target of 6,500, half of the limit for 2r, is not reached, and no hop was removed here.

- Queueing for the seller is 10 to 20% of the hold time. Overtaking gains 2%, so it was not kept: the checkout mostly waits for the current holder.
- The `COMMIT`'s round is the largest cost that is not inherent. It counts in the seller's hold time too, so the second row bounds the gain of overlapping it with `PREPARE` at about 45%.
- Receipts that go to the successor's coordinator would save another r / 2. Both changes together would reach the target (calculated).

## Client counts

Forty-eight clients did not saturate the hot locks: with a p99 of 4 ms, the rate was limited by the clients' round trips. Both servers were
swept on 3de40299, three times for 6 s on 16 cores.

| Clients | Tessera, thousands/s | Its p99, ms | Clients | PostgreSQL, thousands/s | Its p99, ms |
|---|---|---|---|---|---|
| 48 | 45, 48, 51 | 3 to 4 | 32 | 40, 41, 42 | 2 to 3 |
| 96 | 82, 82, 93 | 4 to 6 | 48 | 49, 48, 48 | 4 |
| 144 | 88, 88, 103 | 12 to 14 | 64 | 45, 42, 46 | 9 to 10 |
| 208 | 77, 98, 100 | 55 to 94 | 96 | 42, 41, 44 | 15 to 23 |

`main_job` now gives Tessera 128 clients and PostgreSQL its best count, 48. More clients gained neither server anything within the latency limit
with uniform keys or procedures.
