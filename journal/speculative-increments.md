# Speculative increments

## The problem

After early release (hot-rows.md), a hot row's lock is still held for the round trips from its `UPDATE`
to the `COMMIT`. At 3 ms that is 103 checkouts/s. The hottest listing is in 1.26% of the skewed mix, which
caps any number of machines near 8,200 tps. Escrow columns remove the cap, but need a schema change, and
break applications that use the `UPDATE` as a mutex.

The requirement: every committed history is one that PostgreSQL could have produced, apart from when its
statements returned, with fewer than 1 added retryable error in 10,000 transactions.

## The design

The argument is in src/transaction/participant/speculation/README.md. Its idea is that everything from
the increment to the commit could have happened at the commit. Working it out before the code changed the
design four times:

- **Testing a guard against the pending increments is not enough.** With 10 available, `- 1 WHERE
  available >= 8` passes. A later `- 3` passes too, commits first, and a reader sees 7. No order explains
  that. So guards leave claims. `CHECK` needs none, because every increment tests the same constraints.
- **The same holds for `RETURNING price`**, which a concurrent `price = price + 1` would falsify.
- **Upgrading row by row deadlocks** as soon as two transactions share two rows. One request withdraws
  all increments, and only the first row keeps its reservation and its position in the queue.
- **Revalidation runs the statement again** and compares the results, which is the requirement itself. The
  lock table then needs no expressions. For the same reason a claim is a pair of limits, found by a binary
  search over powers of two with the interval evaluator. That gives up at most half of the distance to
  the guard's threshold.

Lock upgrades used to go to the front of the queue, newest first. Many transactions upgrade here, so
they are now served in order.

**Errors.** Stopping after the first error is too late, because by then every client is in the same
sequence. Coordinators therefore learn from transactions that did not speculate: a statement starts only
after 16 commits that would have been safe. An application that always reads after its `UPDATE` never
speculates. Each error that speculation may have caused costs its statement 20,000 more commits. That
bounds the long-run rate, but not a first burst: two sequences that lock rows of two other tables in
opposite orders under the mutex are recognized only by their deadlocks.

The thresholds for a hot row (4 contenders, 1 s) and for conflicting requests are estimates. I measured no
other values.

## Measurements

`hot_row_benchmark 128` in the simulation, where code takes no time. Cells are commits/s at round trips of
0.2, 1 and 3 ms. A checkout increments the same two rows every time.

| Mechanism | One listing | Transfers | One row, autocommit |
|---|---|---|---|
| Early release only | 734, 269, 103 | 3,724, 1,683, 719 | 98,790, 45,392, 18,775 |
| **Speculation** | 13,466, 10,789, 6,190 | 20,403, 12,662, 7,025 | 94,601, 47,440, 18,570 |
| Escrow columns | 13,928, 10,520, 6,262 | 21,502, 14,677, 8,043 | 99,279, 46,369, 18,825 |

With 32 clients, speculation gives 1,753 checkouts/s at 3 ms, so the clients are the limit. A mix of
100,000 tps needs 1,260.

On an idle 32-core AMD EPYC virtual machine, with the servers on 16 cores, 200,000 buyers and 512
clients, `bench/run marketplace/mix_cpu` ran these four loads of 5 s in this order. The builds before and after
alternated three times. Every audit was exact.

| Load | Before, tps | After, tps | p99 before, after (ms) |
|---|---|---|---|
| Uniform | 126,803 / 124,329 / 143,919 | 131,321 / 136,751 / 147,580 | 12-14, 13-14 |
| Skewed | 57,091 / 56,472 / 53,569 | 106,482 / 109,569 / 129,052 | 485-561, 18-27 |
| Skewed | 55,989 / 60,793 / 66,109 | 137,250 / 134,901 / 142,231 | 504-594, 13-14 |
| Uniform | 121,731 / 139,632 / 157,207 | 129,471 / 131,723 / 151,109 | 12-14, 13-14 |

Over both positions, the skewed mix went from 45 / 44 / 40% of the uniform one to 93 / 91 / 91%. In the
second position, background threads took about 20 µs per transaction instead of 1 to 3.

## Releasing the lock right after the UPDATE

The Bamboo protocol passes the lock on after the write, and makes each successor's commit depend on its
predecessor. It would also cover updates that are no increments. It was not built, and **these figures are
calculations**:

| Question | Bamboo | Speculation |
|---|---|---|
| Rate of one row at 3 ms | Commits are in lock order. With today's conditional votes, each outcome takes a round trip to reach the successor: 333/s, or 26,000 tps of the mix. More needs a protocol that decides whole chains. | No order; 6,190/s measured |
| A client that pauses for 100 ms | Delays the 126 checkouts that arrive meanwhile | Delays no increment |
| A `ROLLBACK` or a failed `INSERT` | Aborts its successors, about 12 at 1,260/s and 9.7 ms. The error limit then allows 1 rollback in 120,000 checkouts. | Aborts nobody |
| Two hot rows | Checkouts are 0.8 ms apart. Any two that change order before the seller's row depend on each other, so one must wait or abort. | Any order |

## Which mechanisms stay

Speculation is within 4% of escrow columns for checkouts, so the marketplace needs no declaration. Escrow
columns stay because release 0.1 has them, and because a transaction that reads or calls `nextval` after its
increment otherwise gets the exclusive lock's rate. Both use the same lock, bounds, log entries and merger. Early
release stays for all other updates, for which hot-rows.md measured its gain.

## Testing

In `SpeculationFaults`, transaction n adds 10^n to a column of the hot row, so every read lists a set of
transactions. The checker searches for one serial order in which each of those sets is a prefix, every
guard is true and every returned price is current. 900 seeds with faults, half of them with moves, found no
violation.

Of eight mutations, the one that ignores the limits of claims survived 20 seeds: a reader has to run
between two commits that overtake each other near the guard's threshold. Transactions with a high guard
now pause before they commit, and seed 5 detects it.

## Lock probes revealed the windows

The first version counted `SKIP LOCKED` and `NOWAIT` as observations of timing. That was wrong. Two
transactions increment the mutex row and then update jobs 1 and 2. A third one skips both jobs, reads that
both are unchanged, and commits. In PostgreSQL, only one of the jobs can be locked. No write is lost, but the
history breaks the rule, under which speculation could not be on by default.

Aborting the window's owner would let any probe fail checkouts, and failing the probe at once would add an
error for a lock that lasts a millisecond. A probe now waits for such a row, for at most 1 s. The cost is
one flag in the requests of a window.
