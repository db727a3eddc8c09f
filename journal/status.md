# Open work

[Known issues](../docs/known-issues.md) lists the open bugs, and [performance](../docs/performance.md) has the figures.

## The features after 0.4

04f9b676 has unreleased features, such as partitioning, row security, archives, subscriptions and rolling upgrades. They failed CI, and a564a10a restores
the tree of 0.4 above them. Revert a564a10a to bring them back. Its fixes for bugs of 0.4 are ported or replaced, except two that were not examined: a row of a failed
`CREATE INDEX CONCURRENTLY` that cannot be updated, and 57P03 for libpq clients with several hosts.

## Correctness

B and W ids are those of the list of known bugs and promises at 0.4.

- **Regressions against 0.7 that stay,** without an attempt, because the old bugs were worse:
  - [Clock steps during an outage of the controllers](bugs/clock-step-invalidates-current-slot.md) can invalidate a slot later.
  - [An array of a domain beside one of its base type](bugs/printed-branches-lose-domain.md) takes another overload after a type change.
  - `varchar` to `citext`, or `char` to `text`, gives 0A000 under a unique index with a pattern operator class.
- **The largest costs:** each write before a `COMMIT` waits for a follower, and each transaction of an ordinary role reads shard 0. [Neither is measured](cost-of-fixes.md) across machines.
- **Without an independent tester:** 4490e939, 2bcb7516, 2e354c72, a02e4461 and 18958ea7. Rounded floats in saved rows, and two coordinators that interrupt each other's repair, have a fix but no test.
- **Fixes left to try** for lost data and wrong results of the [known issues](../docs/known-issues.md):
  - Random keys before a lost redistribution: [two attempts failed](bugs/random-keys-before-redistribution.md), the second with a chained manifest.
  - [A second abandonment during a repair](bugs/second-abandonment-during-repair.md): the missing rows are saved, not restored. Detecting a lost repair that did not rewrite its table is untried.
  - [A lost update of primary keys](bugs/lost-key-update-hides-rows.md) before a lost redistribution: omitted rows are saved, but others are repeated. A row identity that survives such an update is untried.
  - Stopped clocks: [reads and writes are confirmed](confirmation-rounds.md), and so are [cached definitions](bugs/stopped-clocks-extend-definition-lease.md), except [the bootstrap superuser's sequences](bugs/stopped-clocks-keep-sequence-range.md) and during an outage of shard 0. Not confirmed is a snapshot whose coordinator and worker [both stop during its rounds](bugs/stopped-clock-breaks-snapshot-order.md).
  - A clock's step just before a partition: [limiting the rise failed](bugs/clock-step-inverts-feed.md). Following only the median clock at once is untried.
  - Restarts during a partition, with unequal wall clocks: [continuing from the recovered clock failed](bugs/restarts-in-partition-invert-feed.md). Storing the leading clock is untried.
  - A cursor's settings below a sort or in a join key, which PostgreSQL keeps only in some plans: [attempts](bugs/cursor-keeps-time-zone.md) at both failed. The remaining volatile calls, and an unquoted body of 0.5 that [calls two overloads](bugs/view-of-0-5-calls-both-overloads.md).
  - The calls of a `FOR UPDATE` query follow the lock. [An attempt](bugs/call-follows-row-lock.md) corrected most cases, but repeats the writes of existing programs.
  - [No fix exists](undetectable-faults.md) for B2, B3 and a paused holder of an advisory lock, nor for what [no replay can compute](retired-relations.md), an [older copy](bugs/older-copy-before-redistribution.md), B21, a backup of 0.4's overloads, or an LSN plus 1 of a commit of 0.4.
- **A change of roles in doubt blocks unrelated statements.** [Other DDL no longer does](bugs/ddl-in-doubt-blocks-lookups.md). An attempt without announcements failed. A catalog row for each role is untried.
- **Hot rows collapse on 102 workers.** [Two causes are fixed](hot-row-convoys.md), and that entry names the next step. [fleet-time](fleet-time.md) lists what else stands in the way.
- The repair after an abandonment had lost data in each of the eight independent runs that tested it.
- A locking statement can start again after its function has written, because the undo now covers those writes (B67). The architecture page of 0.4 excluded that (FN-5).
- Callers of `create_binding_context` bypass the authorization of `run_binding`. By reading, they only store, compare or print, or their statement authorizes them.
- The generators of nested statements and events have run about 1,350 and 7,200 seeds. The simulation's model has no triggers or functions.
- Transactions and locks ([the runs and reasons](bugs/open-needless-errors-and-waits.md)):
  - Not reproduced: B28, B42, B43, B71, B78 and B81. An attempt at 55006 for `RENAME COLUMN` and `ALTER DOMAIN` in routines failed.
  - Fixed in part: [B65](bugs/cursor-fails-for-operand-of-union.md), except for `ANY` and some subqueries, and [B69](bugs/reindex-fails-cursor.md), except for a cursor that starts just before the commit.
  - Also in part: [B72](bugs/insert-refuses-newer-table.md) for a plain `INSERT`, and [B73](bugs/violating-update-waits-for-lock.md) for constants. Attempts at B45 and at B79's two DDL statements failed.
- Queries: an attempt at [the needless 23503](bugs/check-of-deleted-row-fails.md) failed. Not attempted: `populate_record` in a stored expression, `SELECT INTO` over a failing join, and the rest of W13's refusals.
  The fixes for [`FOR` over a failing row](bugs/loop-fails-for-unread-row.md) and a [subquery beside `FOR UPDATE`](bugs/locking-sort-refuses-subquery.md) caused regressions, and are undone.
- Replicas: W8, W9 and B70 [stay by decision](early-release-stays.md). B47 [needs a feature](bugs/restarted-coordinator-needs-shard-0.md). Attempts failed at [B38](bugs/checkpoint-of-prepared-writes-blocks-loop.md), [B50](bugs/primary-with-hung-disk-never-refuses.md), [B52](bugs/row-lock-wait-prevents-failback.md), [B83](bugs/large-delete-is-reclaimed-late.md) and [a full disk beside a dead replica](bugs/full-disk-beside-dead-replica.md). B35, B41 and B51 did not recur, and were hardly rerun.
- Guards: attempts at B33, [B55](bugs/delete-exhausts-full-disks.md), B60 and B62 failed, and B34 has only a limit. B32 needs a feature. B39 and B46 did not reproduce. Not attempted: B64's revocation counts, which have no test.
- [An outage prevents the end of the last slot](bugs/outage-prevents-slot-invalidation.md). It has had no attempt.
- E45 (in part) and E47 of the [promises](promises.md) are open.
- Tests: [flaky-tests](flaky-tests.md) lists the undetected mutations. Three tests of B87 are skipped with sanitizers. The exclusive tests last ran on 18958ea7, with one failure that is not traced.
  The fault tests require a deadlock that their workload causes by chance, and one run at a load of over 100 had none. `Failover.DemotesASlowWorkerUntilItRecovers` exceeds its 2.9 s for a tenth of other seeds.

Leads, from reading or seen once:

- With links of 100 ms, 12 clients of one row wait up to 20 s, as in 0.6. After a partition, two moves took 30 s once with 0.6, and in none of 13 later runs.
- A load of row locks committed 17 to 28% less than with 0.6, on shared cores and with a development build.
- An upsert keeps a stale generated value after its function was replaced, and `EXISTS` omits the calls of a window function's argument. PostgreSQL does neither.
- After a change from `name` to `citext`, `~`, `LIKE` and `NULLIF` in a check select other rows than in PostgreSQL.
- With `tessera.clock_snapshots`, a clock's step just before a partition may invert a feed.
- Concurrent `SERIALIZABLE` DDL on unrelated objects often gives 40001.
- Streams with many DDL transactions seem slower than in 0.4.
- `create_distributed_table` of a table with a definition of 7 MB took 23 s, against 3 s in 0.5.
- Two of 1,200 random reports with correlated subqueries and a small `work_mem` took over 20 s, and under 1.5 s in PostgreSQL.
- [postgresql-conformance](postgresql-conformance.md) lists the remaining differences in PostgreSQL's regression files.

## Snapshots

Built: [time leases](time-intervals.md) with one time server, and the [resolved timestamp](change-stream.md). Snapshots use rounds by default,
because time leases depend on the clocks' rates.

- The mix keeps far less than the target of 95% beside a reader. The reader's wait could overlap its first read.
- One slow worker or unavailable shard returns the whole cluster to rounds, which matters on a large fleet.
- Rounds left the mix a quarter of its rate [on 102 workers](fleet-time.md). Not measured: 300 workers, and the cost of a REPEATABLE READ lookup beside a READ COMMITTED one.
- Not started: follower reads, and a tree of workers for the resolved timestamp.

## Throughput

Built: [hot rows on default tables](hot-rows.md), [point plans and huge pages](short-statements.md), and [flat log entries](log-path.md).

- Not built: point plans on workers, flat requests, asynchronous log writes, outcomes within the next entry and dense relation records.
  The profile gives each a few percent at most. A worker's allocations per transaction rose from 124 to 140, for an unknown reason.
- Light load is unchanged. Untried: a minimum interval between syncs, and loops that share a thread.
- Increments in modifying CTEs, in triggers, after a routine's `COMMIT` and after `tessera_next_xact_id` do not speculate.
  An aborted predecessor gives 40001 instead of a rerun. Forwarded receipts would save one of 14 hops.
- Not measured: each change by itself on an idle machine, one listing on real processes, long runs, the p99 during a failover, TPC-C and sysbench.
  Nobody has tested page retention with bursts near the memory budget.

## Size

Built: [cheaper loads and backfills](bulk-costs.md), and [reclamation by scans](space-reclamation.md). Their targets are missed.

- Sorted files are not ingested, which a physical restore needs too. Unique and global indexes are backfilled under row locks.
- Reclaiming 7.5 million rows took 504 CPU seconds and 180 s on a loaded machine, against the manual's two minutes.
- Not measured: the mix's p99 beside deferred compactions. Not tested: a full disk with direct log writes.
- Not started: repair and catch-up, cold data, and row expiry.

## Failures

Built: [restart proofs and local outages](local-outages.md), [id ranges](id-ranges.md), [automatic balancing](automatic-balancing.md) and
the [detection of slow workers](failure-detection.md).

- A coordinator that restarts while shard 0 is down cannot use tables, and cached views, types and sequences expire. The catalog needs copies on other shards.
- The pause targets hold only in the simulation. Real runs on a loaded machine showed no gain, and longer pauses before b04866ed.
  The losses of etcd's leader and of a zone are not improved. The slower catch-up on busy hosts has no test.
- Balancing counts requests instead of CPU time. Disk balancing has only a unit test.
- A rolling restart under procedures gave 15 unknown outcomes, probably from the restarts of coordinators.
- Not started: rolling upgrades, moves that abort nothing, and the operator's metrics and settings.

## Routines

Built: [procedures](stored-procedures.md), [functions and aggregates](user-functions.md), [triggers](triggers.md), and [user types](user-types.md).

- Not started: operators, casts, `WHERE CURRENT OF`, built-in trigger functions, and execution on workers. Functions and triggers have no simulation test.
- 0A000: a function that is not inlined in a check, an index, `ON CONFLICT DO UPDATE` or `LIMIT`, and overloads such as `round(float8, int)`.
- With development builds: a PL/pgSQL call takes 8 times PostgreSQL's time, and an audit trigger 5 to 10 times, with a round trip per row.
  Cascades beside an `AFTER` row trigger take 100 times if the children are not colocated. A filter on a set function reads the whole set.

## Feed

Built: the [change stream](change-stream.md), publications, durable slots and `pgoutput`.

- Not started: subscriptions, slots that divide the shards, temporary slots, row filters, column lists, subsets of `publish`, `pg_lsn`,
  the slot functions that Debezium needs, and the lag in metrics and the console.
- A stream cost the mix 6 to 30% more CPU time at 8,000 transactions/s. It is not measured at 100,000.
- A lagging slot [holds the horizon of all databases](bugs/unpublished-shard-pauses-stream.md).
- Untested: an abandonment that loses a streamed commit.

## Production

Built: the [production day](production-day.md) on one machine, so far only run at a small size.

- It lacks the archive, the rolling upgrade and a list of hosts. Its load has gaps between segments.
- Not started: the counts at 300 workers, and separate machines.

## Queries

Built: [ordered reads](ordered-reads.md), and `bench/run sql/application_queries` with 46 reads.

- On a loaded machine, pages took 3 to 7 times PostgreSQL's latency, and 11 to 18 times with a filter, an offset, 5,000 rows or `SERIALIZABLE`.
  Nothing was measured with a release build or at 10 million rows.
- Slower than 0.3: reading a whole ordered cursor, long `DISTINCT` pages, and an ordered scan without matches. The coordinator
  reads pages instead of merging streams. An update of an indexed column in a million rows took 37 s against 21 s, with a development build.
- Not started: requests per loop, global indexes, job queues and the exchange between workers.

## Structure

Built: the coordinator's directories, the [development preset](edit-cycle.md), the [catalog by OID](oid-catalog.md), tests and benchmarks by
feature, the changelog of 0.3 and the page of known issues.

- The include cycles remain, and the build does not enforce the order within the coordinator, the participant or the executor.
  `SessionContext` is partly split, and `ShardParticipant` is not. The four wide headers are unchanged.
- The fields of tables are still in `RelationDescriptor`. Query compilation and two DDL paths do not use `resolve_and_lock`.
  The binder keeps two rules for views of 0.2, an old interval cast, and its tolerance of definitions that do not bind.
- `.ci/run` with an empty compiler cache probably exceeds 35 minutes. Its longest parts are clang-tidy, and `IndexBackfill` and `StagedRewriteFaults` with sanitizers.
- Unity builds hide missing includes, which broke the release build twice.
- About 180 tests are `exclusive`, including five large restores. The new schedule of CI has not run on 2 cores.
- locks.md, queries.md and sql.md are only partly rewritten around rules, and docs/console.png is outdated.

## Not started

Recovery and Applications. pgledger and message-db install, and pgmq needs `pg_monitor` and column privileges.
