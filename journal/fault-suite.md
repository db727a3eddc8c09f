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
   retry waits for the abandoned session's other locks. The recipe in docs/guide/retries.md therefore sets
   `idle_in_transaction_session_timeout`.
5. **`tessera_next_xact_id` skips read-only transactions**, as docs/reference/sessions.md says. The first workload
   assumed that it names the very next transaction, and saw reused ids and `aborted` for committed
   reads. It now reserves ids only before writes.

## Mistakes in the suite

- It expected availability after wiping one worker 0.15 s after another had restarted (seed 9, with a
  shorter list of faults). That is two failures: the restarted worker had probably not caught up, and
  the shards refused until the wiped worker returned. My first answer made the suite wait for the
  previous failback, which changed the test's timing instead of the system, and I removed it again.
  `cluster start` now waits up to 10 s for restarted workers to catch up, and `tessera admin wait` does so
  elsewhere. With the original timing, seed 9 had no violation in 88 faults. 16 aimed attempts never
  reproduced the refusal, so its cause is inferred.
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

The suite has no transaction large enough for chunks, no DDL under faults, no disk errors and no
power loss, and had no shard moves at that time. It did not find the four bugs that f66b0f7 fixes.

## Recovery times

`bench/run failures/fault_targets --repeats 2 --load-seconds 10`: 4 workers, 2,048 shards, the default data size
and 64 closed-loop clients, which ran at 5,000 to 28,000 tps before the faults. Every audit was exact.

| Fault | Until | Runs | Target |
|---|---|---|---|
| Coordinator killed with 3,000 prepared | Their 6,000 rows are written again | 0.138 s, 0.131 s | 1 s |
| The same with SIGSTOP, from the first held message | The same | 2.64 s, 3.53 s | 5 s |
| Worker killed | Its 512 shards are written | 1.48 s, 1.49 s | 3 s |
| All nodes killed, from the first answered query | 500 final verdicts | 1.56 s, 1.46 s | 5 s |

## An independent check, after moves, escrow columns, savepoints and sequences

A separate model run that had written none of the code or tests, on d83b865 and a38aa54, at load averages up to 75.
No run had a wrong answer, a wrong verdict or lost data.

### Tests that had been changed after a failure

| Change | As strict as the promise? | Action |
|---|---|---|
| The simulation polls for final verdicts | Yes: one 30 s deadline from the healing covers all of them | The checker now also rejects `in progress` after a final verdict |
| The workload reserves ids only before writes | Yes for the documented behavior, but no test asserted that reads are skipped | Two tests in `test_verdicts.py`: reads keep the id, and a write of no rows consumes it |
| A worker fault waits for the previous failback | Yes: an earlier fault is a second failure, and the wait has a checked limit | None |
| `wait_for_convergence` waits for a removed replica | No: each replica got another 60 s | One deadline for all; 1,000 further seeds pass |
| NULL is accepted with a 200 ms retention period | No: it was accepted at any age | The age plus twice the largest clock error must reach the period. 1,400 runs pass. Skew and clock jumps still exempt many of them |

### Mutations

All 46 mutations were run. Two were no longer detected.

- `result_without_lease`: a point read now confirms the lease before it reads, so the scenario no
  longer reached the check before the reply. `FOR UPDATE` in a block does. The earlier check got the
  mutation `settled_read_without_lease`.
- `late_abort_ends_decided_chunks`: the faults at each commit step no longer delivered the abort
  between the restart and recovery. A directed scenario now forces that order.

All three are detected now. A mutation that is detected through timing can stop being so unnoticed.

### The suite

| Flags | Episodes | Committed workload transactions |
|---|---|---|
| `--seed 7101 --partitions` | 84 | 131,722 |
| `--seed 7102 --partitions --overlap 3` | 58 | 103,757 |
| `--seed 7103 --partitions --moves --overlap 2 --workers 5` | 26 | 162,805 |
| `--seed 7104 --moves` | 12 | 224,317 |

### What the suite does not cover

A temporary workload of 15 to 17 clients ran chunked `INSERT`, `UPDATE` and `COPY` on one and on all
shards, DDL, savepoints, `ON CONFLICT`, sequences and escrow transfers, with concurrent audits. The
final state was compared with every reply, and with the verdict of every unknown outcome that had an
id. The 509,553 sequence values had no duplicate within a run.

| Fault | Episodes | Acknowledged transactions |
|---|---|---|
| SIGKILL of workers, coordinators or all nodes | 84 | 24,647 |
| The same while shards move | 74 | 23,165 |
| SIGTERM and SIGSTOP, with statement timeouts from 1 ms and cancel requests | 32 | 9,839 |
| One worker's tmpfs is filled | 7 | 11,314 |
| A tmpfs that all workers share is filled | 5 | 8,932 |
| A worker stays down until it is replaced, another is wiped, and both return | 5 | 14,996 |

- **A full disk** ended the worker, at least four times through an assertion in RocksDB's
  `WritableFileWriter` instead of the worker's own message. One worker exited with "No space left on
  device" 3 s after the space had been freed. Whether that was a late report or the tmpfs filling
  again was not determined. The data was exact after every restart.
- **Expiry.** With a retention period of 5 s and three rounds of kills, 44,624 lookups gave 24,100
  NULLs, none of them early, and no wrong verdict. A transaction that stayed open for three retention
  periods got 40001 at `COMMIT`.
- **Garbage collection.** 4,226 MiB of updates went to 29 MiB of live rows. A `REPEATABLE READ`
  snapshot stayed equal for 80 s and through a worker's restart, while one worker's table files grew
  to 1,626 MiB. They had 409 MiB 10 s after it ended, and 312 MiB at the
  end of the run. The log stayed at about 640 MiB. Another snapshot stayed equal through a move of every
  shard, and gave 72000 after its coordinator had been paused for 40 s.
- **docs/reference/guarantees.md** omitted lost connections, the limits that the retention period sets, 72000,
  and that a write just after the loss of both followers gives 08007 (after 4.9 s), not 40001.

Not covered: power loss and failed syncs on real processes, and these features under partitions.

## An independent check, after parallel commits, constraints and the row cache

A separate model run that had written none of the system, at load averages of 40 to 90. No run had a violation. One
wrong answer was reproduced in a unit test and fixed: RocksDB could drop the checksum error of a corrupt
block ([storage-engine.md](storage-engine.md)).

### What the workload lacked

Its appends return their list and its transfers their balance, so they wait for a predecessor's outcome
and never answer from a provisional version. It had no unique violation, foreign key, `FOR SHARE`,
escrow column or chunked write, and its tables fitted into the caches. `--extended` adds those;
tests/faults/README.md lists the promises and their checks. Five builds with one protection removed
each failed their first run, of at most 45 s of faults:

| Removed | Result |
|---|---|
| The cursor's check for a refused read (with the cold flags below) | 3 scans with wrong row sets |
| Erasing a shard from the row cache | 536 wrong totals, and an index that differs from its table |
| A successor aborts with its predecessor | 45 hidden and 18 partial commits, 37 wrong verdicts |
| Recovery needs every vote | 10 lost and 11 partial commits |
| A deletion waits for `KEY SHARE` | 163 reads of orphans |

### Runs

All have `--extended 8`, except that "cold" is `--extended 800 --memory-mib 256 --evict`: about 600 MiB
per worker, in table files of up to 64 MiB. A star marks a shorter list of `--faults`, mostly of workers.

| Commit | Seed | Flags | Episodes | Committed | 08007 |
|---|---|---|---|---|---|
| c85b197 | 8101 | `--partitions` * | 6 | 13,528 | 2 |
| c85b197 | 8102 | cold, `--moves` * | 6 | 114,003 | 3 |
| c85b197 | 8103 | `--partitions --overlap 3 --batch-interval-us 2000` | 32 | 53,644 | 29 |
| c85b197 | 8104 | `--partitions` | 56 | 75,071 | 35 |
| c85b197 | 8105 | `--partitions --overlap 4 --batch-interval-us 5000` * | 25 | 34,317 | 26 |
| c85b197 | 8106 | cold, `--overlap 2` * | 18 | 73,536 | 25 |
| 5244772 | 8107 | cold, `--partitions --overlap 3` * | 33 | 77,075 | 29 |
| 5244772 | 8108 | `--partitions --moves --overlap 2 --workers 5 --batch-interval-us 1000` | 20 | 104,909 | 3 |
| 5244772 | 8109 | `--partitions --overlap 4 --shards 8` * | 43 | 49,342 | 102 |
| 5244772 | 8110 | `--partitions --overlap 2` *, see below | 16 | 31,345 | 12 |
| 5244772 with the checksum fix | 8111 | cold, `--moves` * | 5 | 52,822 | 10 |
| d7aebeb | 8112 | cold, `--partitions --moves` * | 21 | 62,884 | 16 |
| d7aebeb | 8113 | `--partitions` | 77 | 66,367 | 25 |
| d7aebeb | 8114 | `--overlap 3 --shards 256` | 31 | 124,270 | 56 |
| d7aebeb | 8115 | `--partitions --overlap 4 --shards 8 --batch-interval-us 3000` * | 30 | 59,920 | 37 |
| 36c1fe8 | 8116 | cold, `--partitions --overlap 2` * | 23 | 157,732 | 31 |
| 36c1fe8 | 8117 | `--partitions --overlap 3 --batch-interval-us 1000` | 43 | 118,956 | 42 |

Seed 8110 used a temporary copy of the workload, with statement timeouts from 3 ms (28,200 expired) and
appends to hot lists that a savepoint undoes. Seeds 8101 to 8105 predate the chunked writes.
`RandomFaults.KeepEveryPromise` passed 200 seeds from 830000 on 36c1fe8.

Three cold runs sampled the peak resident set of 136 worker processes. One reached 258 MiB, above its
budget of 256; the next were 253 and 233 MiB. The cause was not investigated.

Not covered: power loss on real processes, DDL, reference tables and advisory locks under faults, the
memory limit's 53200 during a failure, and the duration of P4's pauses. SERIALIZABLE is checked with one
phantom and one write skew pattern only.

### Commit c2c2d1a made the suite less strict

It let faults come before the failback, which is stricter than b2e1871. But it also lost checks:

| Change | Weaker than | Now |
|---|---|---|
| Every healing waited for the catch-up, so even brief and overlapping faults could not interrupt one | Both earlier versions | With `--partitions`, only a fault with an expectation or a lost disk waits |
| The 30 s for verdicts and progress started after that wait | Both | With `--partitions`, they start before it |
| The failback was checked once, at the end, where a later restart could hide its absence | b2e1871 | Also before every second worker fault with an expectation |

Without `--partitions`, the first two remain, because `cluster start` itself waits for up to 10 s.
Compared with the suite before b2e1871, a fault that expects availability still waits for the catch-up.
That is the documented limit: an earlier fault is a second failure.

### Mutations

All 78 applied on 5244772, and 76 were detected. These three were repaired and are detected now, as are
the two that were added later. The other 76 were not run again.

- `failed_sync_retried` depended on the random seeds. A directed test now fails exactly one sync.
- `second_incarnation_is_kept`: the controller also discards its heartbeats when the metadata goes back,
  and either protection is enough for the scenario. The mutation removes both; neither has its own test
  in that scenario.
- `index_scan_ignores_prepared_rows` had been deleted because no seed detected it. It has a directed
  scenario now.

## An independent check, after spilled transactions, clean stops and backups

A separate model run that had written none of the system, at load averages of up to 106. No run showed a lost or partial
commit, a wrong audit or verdict, or a crash. Five runs failed, for the three reasons under "Findings".

### Additions

A temporary second recorder ("side" below) ran beside the suite's, with `--memory-mib 256`:

| Load | Check |
|---|---|
| Updates of 32 MB on all shards and of 8 MB on one, with savepoints, beside transfers between the same rows | Every audit and final row equals a log table, within the commits acknowledged before the read and sent before its end |
| `create_distributed_table_concurrently`, `undistribute_table`, index builds and rewrites of two of those tables | The same, and `tessera_check_indexes` |
| Readers that stay open beside `ALTER TABLE` and `TRUNCATE` | Two reads are equal, and the DDL commits after the reader |
| A `SKIP LOCKED` queue with three consumers | Each job is consumed at most once, none is lost, and no lock remains |
| Full and incremental backups during the faults | A restored cluster has one snapshot from within the backup, also if a worker dies during the restore |
| The status of every transaction id at the end, for deferred outcome entries | It matches the log table |

Those updates spill: the workers wrote 106 and 26 MB before the commit, and nothing with 4 GiB. The new checker
detected each of seven falsified records. The added faults are SIGINT, SIGTERM of several or all nodes, and a clean
stop of all workers after which one stays down. Runs without `--partitions` use shared memory. `tessera check` passed
after every run that finished, and after every restore.

### Runs

A star marks a list of faults that mostly stop workers or lose their disks.

| Commit | Seed | Flags | Episodes | Committed | Result |
|---|---|---|---|---|---|
| 2501f7f | 92101 | side, `--partitions` | 53 | 33,403 | Finding 3 |
| 2501f7f | 92102 | side, `--overlap 3` | 36 | 95,847 | Passed |
| 2501f7f | 92103 | side, `--partitions --overlap 2 --schema 6`, skew of 1 h | 43 | 31,645 | Passed |
| 2501f7f | 92104 | `--extended 8 --moves --workers 5` | 35 | 229,367 | Passed |
| 2501f7f | 92105 | side, `--partitions` * | 34 | 25,879 | Finding 3 |
| 2501f7f | 92106 | `--partitions --extended 8` | 104 | 186,000 | Passed |
| 2501f7f | 92107 | side, `--partitions --moves --overlap 3` | 12 | 83,570 | Finding 1 |
| 2501f7f | 92108 | `--schema 10 --overlap 2 --shards 64` | 35 | | Finding 2; no final state |
| 2501f7f | 92109 | side, `--overlap 2 --shards 8` * | 6 | | Finding 2; no final state |
| 2501f7f | 92110 | As 92108, without hung disks * | 17 | 113,093 | Passed |
| 2501f7f | 92111 | As 92109, without hung disks * | 22 | 62,698 | Passed |
| 5628c71 | 92112 | `--extended 8 --partitions --overlap 2` | 19 | 31,263 | Passed |
| 5628c71 | 92113 | `--extended 8 --partitions --moves` | 10 | 32,397 | Passed |
| 5628c71 | 92114 | `--schema 10 --partitions --overlap 2` | 18 | 24,577 | Passed |
| 5628c71 | 92115 | side, `--extended 8 --overlap 2` * | 12 | 44,746 | Passed |

The runs on 5628c71, which fixes a use-after-free in escrow reads, had only 110 to 130 s of faults. The others had 200 or 540 s.

On 2501f7f, the side recorder completed 1,066 bulk updates (some on a table too small to spill), 347 concurrent
distributions, 362 index builds, 189 rewrites and 64 backups, of which 13 incremental ones were restored. Another 100
backups failed. Those whose messages were read met concurrent DDL, an unreachable coordinator or an unavailable shard.

### Findings

The first is fixed since ([table-locks.md](table-locks.md)). "Fixes of findings 2 and 3" follows the list.

1. **A reader can lose `ACCESS SHARE` in a failover, without an error.** One session runs `BEGIN` and a `SELECT`, and
   `ALTER TABLE` waits for it, which transfers its lock to a shard. That shard's primary is killed. The DDL gets 40001
   and succeeds when repeated. The reader's next `SELECT` sees the new table, and its `COMMIT` succeeds. A reader that had written
   got 40001, with a message about advisory locks. `AccessShareLocks::try_lock_table` does not validate a transferred lock.
2. **A worker with a hung disk does not exit after SIGINT or SIGTERM,** nor after a second signal. The injector's
   timeout of 60 s ended both runs. `--overlap` without `--partitions` can draw SIGTERM after a hung disk too.
3. **A failback exceeded the suite's 32.5 s twice.** Bulk updates were open during 98 and 100% of those waits. A cutover
   waits for them for 30 s, and then aborts them. In a directed test, a failback took 3.4 s without an open transaction and
   34.1 s with one. The limit, which assumes short transactions, is unchanged.
4. **`DROP INDEX CONCURRENTLY` gave an undocumented 55000** in a rehearsal, because a step's outcome was unknown. The checker
   then accepted it beside any failed probe, which was less strict. The statement now waits for the outcome, and the checker is as before.

Not covered: power loss, full disks and I/O errors, the duration of P4's pauses, `tessera admin abandon`, reference
tables and advisory locks, and a backup's availability during a failover. Seed 92103 completed no backup beside its DDL.

### Fixes of findings 2 and 3

An orderly exit joins the log's thread and closes RocksDB, and either can wait for a disk forever. A timeout in each of those
steps would miss the next one, and the start of the process. A thread of its own now ends the process some time after a signal,
which is as safe as a crash.

The failback had three faults, each reproduced by `Failback.*`:

- A shard that waited for a long transaction kept one of the 8 to 16 slots for transfers, so shards without any transaction
  waited too. The primary now reports such a transfer as blocked, and the controller does not count it.
- An attempt started only if no old transaction was open. When a bulk update ends, those that waited for its locks are old,
  and by the time they have finished, the next bulk update has started. The end of the oldest transaction now starts an attempt.
- It aborted the transactions after 30 s. Nobody has asked for a failback, and its delay only leaves the load uneven. It now waits.
  Long transactions that always overlap can therefore keep a shard away from its preferred primary; `tessera_move_shard` forces it.

## An independent check, after key directories, grouped pipelines and verified locks

A separate model run that had written none of the system, at load averages of 40 to 390.

### Promises

| Source | Promise | Checked by |
|---|---|---|
| The requirements | P1 to P3 and P5 to P7, F1, F3, the isolation levels and the error classes | The suite's recorder, as before |
| The requirements | P4, without the duration of its pauses | `--moves` |
| guarantees.md, failures.md | Progress during single faults, a majority after clean stops, an exit despite a hung disk, and the failback | The runner, with the new faults `interrupt` and `restart_without_one` |
| transactions.md, indexes.md | A read or write that skips shards misses no row. Grouped statements behave as if they ran in order | The side recorder |
| locks.md | A holder that has lost a table, row or advisory lock commits nothing. `NOWAIT`, `SKIP LOCKED` and `pg_try_` exclude as well | The side recorder |
| backup.md | A backup is one snapshot, beside DDL and failovers | The side recorder, and one restore per run |
| bench.md | TPC-C's consistency conditions | `tessera bench tpcc` |

The suite's own recorder sends no pipeline, deletes and inserts no keys under an index that it reads, and takes no advisory lock.
The previous side recorder had not been kept. The new one is `--side` (tests/faults/side). Its checker rejects eight falsified
histories. With a build whose key directory forgot its deletion timestamps, it reported 161 wrong reads in one minute, and the
suite's recorder none.

### The runs that had failed

The old side recorder and the starred lists of faults had to be rebuilt from their descriptions above, so only 92108 is an exact repetition.
"Side" is `--side 32 --memory-mib 256`, and a star marks stops, kills and lost disks.

| Commit | Seed | Flags | Episodes | Result |
|---|---|---|---|---|
| 07eda3e | 92108 | `--schema 10 --overlap 2 --shards 64` | 53 | Passed |
| 07eda3e | 92101 | side, `--partitions` | 45 | Failed: finding 1 seven times, finding 2 once, and the recorder's mistake below |
| 7252fe5 | 92101 | The same, with the recorder repaired | 46 | Failed: finding 1 six times |
| 07eda3e | 92105 | side, `--partitions` * | 33 | Failed: finding 1 seven times |
| 07eda3e | 92109 | side, `--overlap 2 --shards 8` *, with hung disks | 33 | Failed: finding 1 once |
| 7252fe5 | 92107 | side, `--partitions --moves --overlap 3` | 7 | Failed: finding 3, so there was no final state; finding 2 four times |
| 09b8ef1 | 93101 | `--side 1 --extended 8 --partitions --overlap 2 --shards 128` | 26 | Passed |

The previous findings 1 (a lost `ACCESS SHARE`) and 2 (no exit on a hung disk) did not recur.

### The final build

All runs used f42cea2, up to five at a time. No run had a lost or partial commit, a wrong read, audit or verdict, two holders of a lock, or a crash.

| Seed | Flags | Episodes | Committed by both recorders | Result |
|---|---|---|---|---|
| 94101 | `--partitions --extended 8` | 95 | 87,793 | Passed |
| 94102 | `--schema 10 --overlap 2 --shards 64` | 42 | 103,547 | Passed |
| 94103 | side, `--partitions --overlap 3` | 25 | | Failed: finding 3, so there was no final state |
| 94104 | `--side 0 --overlap 2 --shards 256` | 31 | 135,452 | Passed |
| 94105 | `--partitions --moves --overlap 2 --workers 5` | 27 | 70,210 | Passed |
| 94106 | `--side 0 --partitions` * | 40 | 209,224 | Failed: finding 1 four times |
| 94107 | side, `--overlap 2` *, with hung disks | 24 | 85,907 | Failed: finding 1 once |
| 94108 | `--side 0 --partitions --moves --overlap 2` | 9 | 169,922 | Passed |
| 94109 | `--extended 800 --memory-mib 256 --evict --partitions --overlap 2` | 53 | 96,721 | Passed |
| 92107 | side, `--partitions --moves --overlap 3` | 4 | 82,225 | Failed: finding 3, and finding 2 once |

The side recorder completed 79 backups in these runs, and three failed. Five were restored, and each passed the checks.

One run of 250 s used six virtual machines: four workers with 512 MiB, two coordinators, 2,048 shards and TLS. It had six power losses, which
dropped unsynced writes: three of one worker, one of a coordinator and a controller, one of all workers with etcd, and one of
everything except a coordinator. Its three partitions isolated a worker, split the machines in halves, and dropped one worker's outgoing packets.
Both recorders, the mix at 600 tps and TPC-C ran throughout.

| Check | Result |
|---|---|
| Both histories (`--extended 8`, and updates of 8 MB) | No violation |
| Money | 17 audits during the run and the final one were exact |
| Orders | All 57,236 acknowledged ones were stored, and 19 of the 42 with an unknown outcome |
| TPC-C's conditions and `tessera check` | Passed |

### Findings

No limit of the suite was changed. The last section has the runs after the fixes.

1. **A failback still exceeds the suite's 32.5 s.** Beside nothing but consecutive updates of 32 MB it took 1.5 to 5.3 s, so the previous
   fixes work. The side workload also has DDL that waits for readers, and locks that are almost always held. There, a restarted worker had
   one of its 8 primaries after 39 s. Without bulk updates (94106), a single shard stayed away in each of the three cases that were read; which lock kept it
   was not determined. Writes continue meanwhile. failures.md now states the limit.
2. **READ COMMITTED gives 40001 "could not serialize access due to concurrent update"** when a shard changes its primary during a statement, which the
   requirements exclude. It hit five two-row updates and one `FOR UPDATE SKIP LOCKED`, all on tables without key changes. By the source, the cause is that
   `ShardState` keeps one timestamp of the last key change for all tables, and the side workload reinserts keys in another table. A timestamp for each relation
   would confine the error to such tables. sql.md now states the actual condition.
3. **Restoring the placement after random moves exceeded the suite's 120 s** beside bulk updates and DDL. Moves kept completing in both logs that were
   read, but each can wait 30 s for open transactions, and a shard can need several.

### Mistakes in the suite

- The side recorder omitted the rest of a pipeline after its first missing reply. A pipeline that had committed nevertheless then looked like a
  deletion of all rows, which gave seven false reports in the first run of 92101. It now records every statement.
- The timeout of finding 3 killed the recorders before they had read the final state. It is now a violation, and the other checks still run.

Not covered: the duration of P4's pauses, full disks and I/O errors, `tessera admin abandon`, reference tables under writes, revoked privileges,
incremental backups, concurrent distribution, backups during a power loss, and the latency that paced checkpoints and throttling are meant to keep low.
The checks do not observe whether a given pipeline was grouped.

## The failed runs, after the fixes of the drains

Each run had 150 or 200 s of faults, and shared six cores with up to three others at load averages of 100 to 260, where a bulk update took 2 to 20 s.
The starred lists were rebuilt as `terminate` of a worker, a coordinator and all workers, `interrupt:worker`, `kill` of one, two and all
workers, `wipe`, `back_up` and `restore` of a worker, and then `restart_without_one:all_workers` with partitions or `hang_disk:worker` without.
No run that finished had any other violation than those below; the 40001 under READ COMMITTED did not recur.

| Seed | Before [the fixes](bugs/drains-never-succeed.md) | With the longer drains | Also without the throttling |
|---|---|---|---|
| 92101 | Interrupted | Passed | No failback, twice |
| 92105 | A wiped worker did not catch up in 30 s | No failback, twice | Passed |
| 92107 | Placement not restored | Passed | Passed |
| 92109 | Interrupted | Passed | Passed |
| 94103 | No failback | Passed | Passed |
| 94106 | No failback, twice | Passed | No failback |
| 94107 | No failback | No failback | Passed |

During each of the last column's three failures, one DDL statement was open for 40 to 60 s, beside a backup of 33 to 160 s. A failback aborts
no transaction, so it waits for those. None of these runs was repeated on a quiet machine.

## After the migration of open transactions

A failback now [takes such transactions along](bugs/open-transactions-prevent-failback.md). Each run had 200 s of faults and unchanged limits, on eight cores
of a machine with load averages of 25 to 145. These are all runs.

| Seed | Before, on 662c052c | First version of the migration | With the fixes of hung disks, refusals and reads |
|---|---|---|---|
| 92101 | Passed | Passed | Passed twice |
| 94106 | Passed | Passed | Passed twice |

The seeds also passed once without the fix, so the evidence for it is in the directed tests. As a stress test, 92107 ran on a build that migrates in every
drain, also those of moves. It had over 300 migrations and no violation.
