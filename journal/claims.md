# Claims: increments never fall back to the exclusive lock

## The problem

On 40 workers at 120,000 transactions/s, a lock of 3 s on one seller left 27,000/s, and the rate kept falling. [Earlier fixes](hot-row-convoys.md) each removed one reason for which an
increment took the exclusive lock: a thread that had not learned, a row that was not hot yet, an expired window, a restored holder, a short row, an undecided guard.
The hottest row gets about 30 arrivals per exclusive hold time, so 3% of exclusive increments saturate it. After a stall, a whole queue meets the same reason at once, and each
conversion delays others until they convert too.

**A statement's lock mode now depends on the schema, on what its session runs, and on the committed row.** [The manual](../docs/guide/hot-rows.md) has the rules, and
[the README](../src/transaction/participant/speculation/README.md) the argument. `HotRowSet`, `SpeculationPolicy`, the window timer, the rerun budget, `EscrowRow`'s queue,
`SpeculativeWriter` and its operator are deleted.

## Options

A prototype removed the fallbacks by switches. Cells are the committed share of the offered rate after the trigger, as procedures, in one run each.

| Removed | Cold start | Seller held | Sell-out | Failover |
|---|---|---|---|---|
| The hot row set | Recovers | 19% | 29% for 10 s | 4% |
| The policy and the timer | Recovers | Recovers | 29% for 10 s | 22% |
| All three | Recovers | Recovers | 34% for 9 s | 33% |
| **All three, and undecided increments wait** | Recovers | Recovers | Recovers | Recovers |

| Question | Rejected | Chosen |
|---|---|---|
| When does an increment reserve? | At `PREPARE`: 10,000 clients would get `UPDATE 1` for 500 tickets, and a waiting vote makes cycles that no probe finds | At its statement |
| How does an undecided increment wait? | For `FOR SHARE` at the queue's tail, as in the prototype: later increments can starve it. Each for the exclusive lock: 1,000 waiters then pass one at a time | One drains the row, and the others wait behind it for the shared lock |
| Until when? | Until all earlier claims have ended. That was built first, and failed three escrow tests: a `ROLLBACK TO` or one abort must release the waiter | Until the end of some claim decides it |
| Where does "sold out" come from? | The committed row of the lock table. It misses an acknowledged restock, and can be a state that no snapshot has | The ordinary snapshot read. Only an increment that applies at once omits it |
| Who ends a window for a lock probe? | The shard. The holder would learn of it only at its commit, which would then need reruns, and a loop without requests would never learn | Its coordinator, on a notice from the shard. A paused coordinator gives the probe 40001, as before |
| A routine has yielded to three lock probes | 40001 for each further probe: a job queue without any contention then fails beside a slow routine. An exclusive run for every holder: a stalled hot row converts at once | An exclusive run, but a row with more than 32 holders gets no notices |
| How wide are a claim's limits? | The largest power of two, by binary search: 12 evaluations, and a sell-out waits whenever half of the rest is reserved | The distance to the value that the guard compares with, which one evaluation verifies. Other guards still search |
| How is an arrival tested against thousands of claims? | Ordered sets of their limits, which every claim and release must update | One summary that releases leave too strict. An arrival that it rejects tests the claims and rebuilds it |
| How often does a waiter repeat its deadlock probe? | Only the first in a queue: a cycle can consist of waiters that are all far back | From 64 ms on, at most once per 100 us for each of the shard's transactions. It keeps its timer |
| A guard on escrow columns | For any filter, and under `REPEATABLE READ`, where the transaction reads another row than the guard | For one key under `READ COMMITTED`. The log only marks it, and a restored one blocks all increments |
| A hidden write meets its transaction's own claim | "No row", as in interactive transactions. An error after an unmatched write causes no rerun, so the routine would report a missing row | An error that causes the rerun |

## Measurements

Development builds on a machine with a load of 30 to 60 on 32 cores: 4 workers, 12 coordinator threads, 600 real connections, a round trip of 20 ms, and 1,482 transactions/s that give the hottest rows the
fleet's arrivals per round trip. Both builds ran at the same time, once. Cells are the committed share of the offered rate during the trigger, and then in intervals of 2 s. Every audit was exact.

| Trigger | Procedures, before | After | With the option, before | After |
|---|---|---|---|---|
| Cold start | 13; 119, 112 | 76; 97, 102 | 14; **9, 8, 7, 6, 8** | 84; 99, 99 |
| Seller held for 5 s | 63; 71, 87, 81, 78, 92 | 77; 148, 116 | | |
| `ADD COLUMN` | | | 34; **3, 4, 5, 4, 4** | 34; 154, 115 |
| Sell-out and restock | 23 for 9.3 s; 103, 147 | 88 for 1.7 s; 115, 99 | 104; 99, 100 | 103; 98, 100 |
| Failover | 46; **17, 17, 10, 3, 3** | 96; 100, 100 | 43; **10, 14, 15, 13, 3** | 99; 99, 101 |

`exclusive_increments_total` stayed at 0 in all runs after the change. The cost for rows without contention has not been measured.

### All triggers

`bench/run locks/hot_row_collapse --round-trip-ms 20 --connections 1500 --recovery-seconds 8`, once, with the timestamp quorum: a development build on 8 shared cores, at 2,174 transactions/s.
Cells are the served share during the trigger and in the 2 s after it. All 36 recovered, and every audit was exact. The only exclusive increment was the price change itself, on escrow columns.

| Trigger | Procedures | With the option | Escrow |
|---|---|---|---|
| Cold start | 92; 97 | 40; 123 | 90; 101 |
| Seller held for 5 s | 96; 109 | 99; 110 | 99; 110 |
| Listing held for 2 s | 86; 118 | 88; 119 | 85; 118 |
| Coordinator paused for 3 s | 92; 112 | 95; 109 | 92; 111 |
| Another worker paused for 1 s | 99; 102 | 102; 84 | 108; 105 |
| The hot worker paused for 1 s | 103; 101 | 92; 107 | 88; 111 |
| Price change | 97; 100 | 104; 101 | 107; 98 |
| 30 `FOR UPDATE` of sellers | 98; 101 | 100; 92 | 101; 100 |
| `ADD COLUMN`, which took about 2 s | 33; 159 | 54; 163 | 42; 152 |
| Move | 97; 102 | 97; 102 | 97; 104 |
| Sell-out and restock | 101; 98 | 101; 98 | 99; 99 |
| Failover | 98; 100 | 97; 101 | 100; 102 |

Two earlier runs, before the quorum and the shared catalog reads, had rows marked as collapses. A checkout then took 14 round trips on these links, so with 1,200 connections the interactive forms stayed
near 95% and never shed their backlog. With 2,100 connections at 36 ms, both stayed near 40% for 12 s after the cold start, and then recovered. No increment was exclusive. Those two ran together on 4 cores, and the cause was not isolated.

### One listing

`bench/run locks/on_sale`, development builds (`-O1`) on 12 cores of a machine with a load of 50 to 75. Only the CPU times mean anything.

| Measurement | Result |
|---|---|
| The hot loop's CPU per checkout with 2,000 clients, with linear searches of the holders and claims, and 13 evaluations of the guard | 115 and 81 us |
| The same with `HolderSet`, the claims' summary and 3 evaluations, in alternating runs. They were not measured separately | 52 and 49 us |
| 512 clients, with the timestamp quorum | 27,600 checkouts/s at 29 us. 60,000/s need 17 us |
| Sell-out | 35,824 of 35,824 tickets, and 0 available |
| Sold out, all servers' CPU | 33 us for the guarded `UPDATE`, and 30 us for a read. The `CALL`, which raises an error, reaches half of the read's rate |
| A spike from 2,300 to 8,600 checkouts/s | The others' p99 rose from 7 to 47 ms. The spike needed cores that other programs had, so this says nothing about the target |

The remaining profile is flat. No function has over 3.3% of the loop's time: an execution takes 29%, the vote 10%, the outcome 7% and the application of their two entries 12%.
Deciding the claim is 7%, and the B-trees of prepared transactions and reservations are 7% together.

## Testing

`Claims.*` has a schedule for each way in which a waiting increment could starve, convert or answer wrongly. 25 mutations of those protections and of the mutex's each failed their test.
Two tests have no mutation. `CommitDoesNotWaitForAQueuedLockRequest` holds because a vote takes no lock. `LockProbeDoesNotRepeatATransactionWhoseCommitIsInFlight` passes without the closed
window, and `UnknownOutcomeCausesNoRerun` covers the rerun itself.

`ClaimFaults` asserts that the mix makes no exclusive increment through faults, sell-outs and DDL, with the option and on escrow columns. Seeds with forced spills once skipped that assertion.
They now exempt only the reason `memory`, so a spill that converts other transactions would fail.

`faults.runner --sales` ran for 80 s with 15 faults in each form, without a violation: 62,353 sales as procedures, 27,380 with the option and 28,359 on escrow columns.

## What remains

With `speculative_increments`, rows without contention pay what only hot rows paid before:

1. Lock probes get 40001 for the rows of an open window, and for the locked writes of a revalidated one. An answer needs a revalidation while the session is idle, and a message that ends the window on its shards.
2. Every session risks 40001 and 40P01 in its first transaction that relies on the mutex, if another holds the row too.

Exceptions to the invariant:

3. A transaction runs exclusively after four lock probes of rows with few holders. After 32 deadlocks or changed rows it runs as an interactive one, because a cycle through a session's advisory lock must end in 40P01.
4. An interactive transaction's second increment of a row revalidates if it is undecided, because two such waits would deadlock. So does a hidden one beside a revalidating holder.
5. An escrow increment locks exclusively if its row was deleted or got another key, or if another column changed and its filter has a subquery operand. The latter counts as `value`.

A read of a hot row still visits all of its holders, to find the prepared ones.
