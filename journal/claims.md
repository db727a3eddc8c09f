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

`exclusive_increments_total` stayed at 0 in all runs after the change. Escrow columns, and the triggers with pauses, moves and price changes, have not run on real connections. The cost for rows without contention has not been measured.

## Testing

`Claims.*` has a schedule for each way in which a waiting increment could starve, convert or answer wrongly, and `ClaimFaults` asserts that the mix makes no exclusive increment through faults, sell-outs and DDL.
Two tests have no mutation, because no single line protects them: `CommitDoesNotWaitForAQueuedLockRequest` and `LockProbeDoesNotRepeatATransactionWhoseCommitIsInFlight`.

## What remains

Costs of speculating on every row, which only hot rows had before:

1. **A rerun skips sequence values.** A routine that calls `nextval`, increments a row and then reads runs twice in each new session, even without any other client. Giving the values back to the loop's
   `SequenceRange` would close the gap, but could hand out a value after another coordinator's higher one.
2. **Claims do not migrate.** `is_encodable` excludes a transaction with speculative locks, so a cutover waits for each open transaction that has incremented a table with the option. The codec needs the `ClaimSet` entry, the
   marks of the locks and a cluster version.
3. **Lock probes get 40001** for a row of a slow non-interactive transaction after its third rerun, and for any open increment with the option. A revalidated row stays marked as speculative.
4. **With the option, every session risks 40001 and 40P01** in its first transaction that relies on the mutex.

Exceptions to the invariant:

5. Consecutive keyed updates of a pipeline still form a statement group with exclusive locks. If one would wait, they run one at a time and take claims. The metric counts neither these nor increments in triggers, `WITH` and nested functions.
6. After 32 deadlocks or changed rows, a transaction runs as an interactive one, because a cycle through a session's advisory lock must end in 40P01. It counts as `interactive`.
7. An interactive transaction's second increment of a row revalidates if it is undecided. So does a hidden one beside a revalidating holder.
8. An escrow increment locks exclusively if its row was deleted or got another key, or if another column changed and its filter has a subquery operand. The latter counts as `value`.

Not built:

9. **Guards on escrow columns.** The writer and the operator are shared, but `analyze_escrow_update` still rejects a filter on an escrow column. Such claims need their own flag in `ClaimSet`, since they are never withdrawn, an undo for
   `ROLLBACK TO`, a flag in the log for restored holders, and item 2.
10. **A gate for rolling upgrades.** A worker of an earlier release ignores `has_hidden_increments`, and reports "no row" for a write of a row with the transaction's own claim. The upgrade's order is safe, with workers first. A rollback in that order
    is not: until the gate exists, `try_defer_unmatched_write` can let a routine raise its error for a missing row.
   `format_changes.toml` also lacks that field and `BlockedProbeNotice`.
11. All waiting increments follow only an exclusive holder that ends. One that releases its row early passes it on in queue order.
12. A waiter that holds locks still sends deadlock probes on a timer, and the searches of `Lock` and `ClaimSet` are linear in the holders.
