# Open work

[Known issues](../docs/known-issues.md) lists the open bugs, and [performance](../docs/performance.md) has the figures.

## The features after 0.4

04f9b676 has unreleased features, such as partitioning, row security, archives, subscriptions and rolling upgrades. They failed CI, and a564a10a restores
the tree of 0.4 above them. Revert a564a10a to bring them back. Its fixes for bugs of 0.4 are ported or replaced, except two that were not examined: a row of a failed
`CREATE INDEX CONCURRENTLY` that cannot be updated, and 57P03 for libpq clients with several hosts.

## Correctness

B and W ids are those of the list of known bugs and promises at 0.4.

- **Regressions without a fix, found after the source was frozen:** the collation of a call in a domain's check (`make_domain_table` must give `VALUE` the base type's collation),
  completed named portals (`SqlSession::add_portal` never returns their 256 KiB), columns such as `"$1"` (`resolve_dynamic_parameter` also sees column references), and 23503
  for two repaired rows (`has_replaced_rows` does not compare the value). Each has an expected failure. Fix them before the rest.
- **Next:** the lost data and wrong results of the [known issues](../docs/known-issues.md) that have had no attempt: the escrow increment that a feed omits, the global index after an
  abandonment, `EXECUTE`'s arguments, a cursor's condition, the copied record, and the prepared enum literal. Rows with "None" there need an expected failure.
- **Regressions that are refusals:** a cursor with calls that first reads a table after DDL, the replacement of a unique index's function under `REPEATABLE READ`,
  and 42501 for an unread domain cast. They replace wrong results and a missing privilege check, so their fixes stay.
- **No independent test yet:** the memory accounts of sessions beside a full pool, the repair after an abandonment with a real
  loss, deleted files, reverted machines, cursors beside node failures, and row limits of the extended protocol.
- A locking statement can start again after its function has written, because the undo now covers those writes (B67). The architecture page of 0.4 excluded that (FN-5).
- `run_binding` does not authorize by default. DDL that evaluates expressions must call `run_authorized_binding`.
- `tessera.clock_snapshots = on` has no fault test on real processes.
- The generators of nested statements and events ran 460 and 850 seeds. The simulation's model has no triggers or functions.
- Not attempted, of transactions and locks: B19, B20, B28, B42 to B45, B65, B69 to B73, B79, and 55006 for `RENAME COLUMN` and `ALTER DOMAIN` in routines.
- Not attempted, of replicas: W8, W9, B35, B38, B41, B47, B50 to B52 and B83. [Some faults cannot be detected](undetectable-faults.md).
- Not attempted, of the rest: B6, B21, B56, B58, B61; B31 to B34, B39, B55, B59 to B63; W13; the console's faults without controllers; the contradictions E29 to E47 of the manual;
  the gaps B87 to B92; libpg_query's node layouts and `max_open_files`. The exclusive tests have not run on the current source.
- The simulator's log delay misses a job that has already started, so a change of timing can fail [one scenario](flaky-tests.md#the-log-delay-that-missed-a-started-job). The fix is known and not applied.
- `test_large_delete_fails_on_full_disks` and the SQL case `triggers-distributed-0` each failed once under load, and their output was lost. [flaky-tests](flaky-tests.md) has the others.

Leads, from reading or seen once:

- `EXECUTE` is not checked in the conditions of `TRUNCATE` triggers, or for a domain in the signature of a function that a table's expression inlines.
- A query that DDL builds from a stored expression sees the overloads of the table's other expressions. A `WHEN` of 0.4 with `(NEW).x` fails after a rename of `x`.
- After an upgrade, what 0.4 had already broken stays broken: views and bodies after `ADD COLUMN`, and a view trigger's `WHEN` after `CREATE OR REPLACE VIEW`, which fails backups.
  A view in a backup of 0.4 can restore with a later overload. Mutually recursive unquoted functions do not restore.
- A dump renames a later field of a function's row if the view's text has that name elsewhere. A restore of a backup of 0.4 ignores the owner's settings for a body's literals.
- The upgrade binds a body with its owner's settings and logs nothing. If the callers had other settings, `nextval('s')` can name another schema, and `'01/02/2026'` another day.
- Since 3271a361, a test of speculation starts no readers before the first speculation. An independent model run judged it slightly weaker.
- A trigger that deletes a new row without a parent, and updates an older row with the same key, may get a needless 23503.
- A block that changes `search_path` keeps the types of its variables, which PostgreSQL resolves again.
- For commits from before an upgrade, `START_REPLICATION` at an LSN plus 1 can skip a commit 1 ns later. Streams with many DDL transactions seem slower than in 0.4.
- With one worker down, two workers were killed just after a clean restart, and a shard waited for the first.
- `ReplicaChecksumRequest` and `MembershipRequest` do not name their receiver, so a worker at a dead one's address could answer for both.
- A dead coordinator that is never removed stops the expiry of barriers.
- `COPY` errors from a domain or a `BEFORE` trigger do not name the line.

## Snapshots

Built: [time leases](time-intervals.md) with one time server, and the [resolved timestamp](change-stream.md). Snapshots use rounds by default,
because time leases depend on the clocks' rates.

- The mix keeps far less than the target of 95% beside a reader. The reader's wait could overlap its first read.
- One slow worker or unavailable shard returns the whole cluster to rounds, which matters on a large fleet.
- Not measured: link delays, 300 workers, and the cost of a REPEATABLE READ lookup beside a READ COMMITTED one.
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
- Stalled streams exceed the memory budget, and a lagging slot holds the horizon of all databases.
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
- `.ci/run` probably exceeds 35 minutes without a compiler cache. The sanitizer build took 12 minutes and its simulations 20, because shards 3 and 17 of `simulation_test` run for over 18.
- Unity builds hide missing includes, which broke the release build twice.
- About 110 tests are `exclusive`, including five large restores. The new schedule of CI has not run on 2 cores.
- locks.md, queries.md and sql.md are only partly rewritten around rules, and docs/console.png is outdated.

## Not started

Recovery and Applications. pgledger and message-db install, and pgmq needs `pg_monitor` and column privileges.
