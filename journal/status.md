# Open work

[Known issues](../docs/known-issues.md) lists the open bugs, and [performance](../docs/performance.md) has the figures.

## The features after 0.4

04f9b676 has unreleased features, such as partitioning, row security, archives, subscriptions and rolling upgrades. They failed CI, and a564a10a restores
the tree of 0.4 above them. Revert a564a10a to bring them back. Its fixes for bugs of 0.4 are ported or replaced, except two that were not examined: a row of a failed
`CREATE INDEX CONCURRENTLY` that cannot be updated, and 57P03 for libpq clients with several hosts.

## Correctness

B and W ids are those of the list of known bugs and promises at 0.4.

- **Regressions that stay,** because the old bugs were worse: `json_populate_recordset` skips a `NOT VALID` check of a repeated value, `json_populate_record` can give a needless 42501,
  a view of 0.5 that combines a slot's LSN with other text gives 22P02, and a table that was rewritten beside a dead replica keeps its space after `DROP TABLE`.
  Two more were found after the source was frozen, and have had no attempt: `DROP OWNED` with `DROP ROLE` can deadlock (it locks a table's entry before the role list), and a cursor's
  prefilter throws for each row that its guard would remove (4.5 s for 400,000 rows with a development build, against 0.08 s in 0.5).
- **Fixes left to try** for lost data and wrong results of the [known issues](../docs/known-issues.md):
  - Deleted rows that return after a lost redistribution, and the lost column beside duplicate global keys. By reading, a paused coordinator's lock token also outlasts lost DDL that had revoked locks.
  - B16: a [prototype](undetectable-faults.md#stopped-clocks) with a round trip per read cost 26 to 32%, and covered only statements. B2 needs a third disk. B20's failovers and moves need replicated locks.
  - A cursor's settings below a sort and its time zone, the enum literal after `ANALYZE`, the record after `ALTER TYPE`, the unneeded volatile calls, and the whole rows of functions in stored definitions.
- **Hot rows collapse on 102 workers.** [One cause is fixed](hot-row-convoys.md), and that entry names the next experiment. [fleet-time](fleet-time.md) lists what else stands in the way.
- The repair after an abandonment had lost data in each of four independent runs that tested it. Its last two fixes have had none. It needs another, with full disks, a single replica and a second loss during a repair.
- A locking statement can start again after its function has written, because the undo now covers those writes (B67). The architecture page of 0.4 excluded that (FN-5).
- Callers of `create_binding_context` bypass the authorization of `run_binding`. By reading, they only store, compare or print, or their statement authorizes them.
- The generators of nested statements and events have run about 1,350 and 7,200 seeds, with one difference that is a known issue. The simulation's model has no triggers or functions.
- Transactions and locks:
  - Not reproduced: B28 in 226 index builds without moves, and B71 in eight forms.
  - Reproduced, and no fix attempted: B45, B69, B72, B73, B76's 55006, B77's `nextval`, B79's two DDL statements, and B65 for `ANY` and `UNION`.
  - Only read: B81 and B82. Not examined: B42, B43, B70, B78, the rest of B23, W13's calls with side effects, and 55006 for `RENAME COLUMN` and `ALTER DOMAIN` in routines.
- Replicas, not attempted: W8, W9, B35, B38, B41, B47, B50 to B52 and B83. [Some faults cannot be detected](undetectable-faults.md).
- Guards: two attempts at B62 failed, and B34 has only a limit. B46 and B60 did not reproduce. Not attempted: B32, B55, and the rest of B31, B33, B39 and B64.
- Feeds and backups: no fix is possible for B21, for the overloads of a backup of 0.4, or for an LSN plus 1 of a commit of 0.4. B58 did not recur. Not attempted: B56.
  A JDBC client that confirms no keepalives can lose a slot that has caught up.
- Rows with "None" in the known issues need an expected failure. E45 and E47 of the [promises](promises.md) are open.
- Tests ([flaky-tests](flaky-tests.md)): six mutations are undetected, and four remove two overlapping protections. B87 is not attempted. `triggers-distributed-0` failed once for an unknown reason.
  Of the 118 exclusive tests, which last ran on 0714b008, `test_ten_thousand_logins_beside_transactions` failed on overloaded cores and has not run since its fix.

Leads, from reading or seen once:

- **Possibly a wrong answer; take it first.** In 1 of 47 recorded histories of abdde9cc, `SKIP LOCKED` returned nothing for a row that only its client used, during a move and in a function that forces
  a rerun of speculation. `MessageDispatcher` starts a rerun without `wait_for_releases`, so it may meet its first run's lock. About 13,000 targeted reruns did not repeat it. It needs a simulation
  that aborts the first run within a cutover. The other histories had no violation.
- A query that DDL builds from a stored expression sees the overloads of the table's other expressions. A `WHEN` of 0.4 with `(NEW).x` fails after a rename of `x`.
- After an upgrade, views and bodies that `ADD COLUMN` had already broken under 0.4 stay broken.
- A trigger that deletes a new row without a parent, and updates an older row with the same key, may get a needless 23503.
- Streams with many DDL transactions seem slower than in 0.4. Under `--memory-mib 512`, an update of a row of 30 MiB stopped a slot with 53200.
- `maintain_slots` compares an earlier position with a later wall time, so a coordinator that is paused in between can invalidate a slot that has advanced.
- `create_distributed_table` of a table with a definition of 7 MB took 23 s, against 3 s in 0.5.
- `COPY` errors from a domain or a `BEFORE` trigger do not name the line.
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
- A lagging slot holds the horizon of all databases.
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
- About 110 tests are `exclusive`, including five large restores. The new schedule of CI has not run on 2 cores.
- locks.md, queries.md and sql.md are only partly rewritten around rules, and docs/console.png is outdated.

## Not started

Recovery and Applications. pgledger and message-db install, and pgmq needs `pg_monitor` and column privileges.
