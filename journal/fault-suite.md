# The black-box fault suite

The question: do real processes, seen through a real driver, keep the promises under faults?
tests/faults/README.md lists each promise with its check. All runs below were on one 32-core machine
that other builds and tests kept at a load average of 25 to 85, on builds up to f66b0f7.

## Design

- **Partitions.** A TCP relay cannot tell which node connects, and a Python relay on the replication
  path would slow it. Each node therefore gets a network namespace, and a router namespace drops
  packets with `ip rule ... blackhole`. That gives one-way and partial partitions without nftables.
- **Cycles.** Elle's graph has one node per transaction, and then needs a rule for which cycles a
  level forbids. With one node per commit and per snapshot, every cycle is a violation at both
  levels, and `graphlib` finds it. Real-time order is checked per key and not as edges, because P6
  does not order two commits on different shards.
- **Clock skew.** libfaketime aborts at startup (recursive `clock_gettime`), probably through
  jemalloc. A small preloaded library replaced it.
- **3,000 prepared transactions.** A third coordinator reaches the cluster through relays that rewrite
  the workers' addresses in its shard map, so the load's traffic stays direct. The relays hold back
  the commit requests of 1,500 transactions and the second phase of the other 1,500.
  `tessera_prepared_xacts` must list all 3,000 just before the signal.

## Runs

Fourteen runs of 60 to 300 s had 432 fault episodes (one to four faults each) and 1.16 million
committed workload transactions. They used 3 to 5 workers, 8 to 2,048 shards, and clock offsets of 0,
5 s and 1 h. None had a lost or partial commit, a wrong audit, a stale read, a dependency cycle, a
wrong or late verdict, or a node that exited by itself. The short version takes 167 s on two cores.

## Findings

1. **A worker that reaches the controller but no other worker never loses its shards.** They gave
   40001 for the whole 35 s, and the controller logged nothing. Three of three runs; reproduce with
   `--partitions --seed 3 --duration 1 --faults cut_links:worker_and_peers`.
2. **READ COMMITTED gave "could not serialize access due to concurrent update"** once, for a two-row
   `UPDATE` during overlapping faults (`--partitions --overlap 4 --seed 14`). The source points to
   `follow_key_changes`: a new primary marks its history of key changes incomplete, although this
   workload updates no key. The transaction did abort.
3. **`pg_xact_status` aborts a live transaction that has a reserved id** and has not yet reached that
   id's home shard: `tessera_next_xact_id()`, `BEGIN`, an `UPDATE` elsewhere, and a lookup from another
   session, which says `aborted`. The `COMMIT` then gives 40001. An id that was never assigned also
   gives `aborted`, where PostgreSQL raises an error.
4. **`tessera_resolve_xact` releases locks only on the home shard.** After a half-open connection, a
   retry waits for the abandoned session's other locks. The recipe in docs/retries.md therefore sets
   `idle_in_transaction_session_timeout`.
5. **`tessera_next_xact_id` skips read-only transactions**, as docs/sessions.md says. The first workload
   assumed that it names the very next transaction, and saw reused ids and `aborted` for committed
   reads. It now reserves ids only before writes.

## Mistakes in the suite

- It expected availability after wiping one worker 0.15 s after another had restarted (seed 9, with a
  shorter list of faults). That is two failures: the restarted worker had probably not caught up, and
  the shards refused until the wiped worker returned. A fault of a worker that has an expectation now
  waits for the previous failback, and a missing failback is a violation. Brief and overlapping faults
  do not wait.
- Healing everything at once never leaves a wiped and a lagging worker as the only majority. The
  `stale_majority` faults build that state; the shards refused in 27 of 27 episodes.
- The benchmark injected its fault 3 s after starting the load, which at the default size was still
  in its initial checks. It now waits for three progress lines.

## Does it find bugs?

Each row is a build with one protection removed.

| Removed | Result |
|---|---|
| A commit checks the fence | 419 wrong verdicts in 40 s |
| Recovery follows the home shard's verdict | A lost, partial commit in 40 s |
| A read stabilizes its ranges at a given snapshot | 437 wrong totals, a cycle and more in 10 s |
| The coordinator resolves a commit without a reply | Missed in 40 s of single faults; one hidden commit in the short version |
| A snapshot round waits for prepared transactions | Missed, also with skew. It probably needs a delayed second phase, which this suite does not produce. |

The suite has no transaction large enough for chunks, no DDL or shard moves under faults, no disk
errors and no power loss. It did not find the four bugs that f66b0f7 fixes.

## Recovery times

`bench/fault_targets.py --repeats 2 --load-seconds 10`: 4 workers, 2,048 shards, the default data size
and 64 closed-loop clients, which ran at 5,000 to 28,000 tps before the faults. Every audit was exact.

| Fault | Until | Runs | Target |
|---|---|---|---|
| Coordinator killed with 3,000 prepared | Their 6,000 rows are written again | 0.138 s, 0.131 s | 1 s |
| The same with SIGSTOP, from the first held message | The same | 2.64 s, 3.53 s | 5 s |
| Worker killed | Its 512 shards are written | 1.48 s, 1.49 s | 3 s |
| All nodes killed, from the first answered query | 500 final verdicts | 1.56 s, 1.46 s | 5 s |
