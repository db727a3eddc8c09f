# Open work

[Known issues](../docs/known-issues.md) lists the open bugs, and [performance](../docs/performance.md) has the figures.

## Correctness

- **First:** the two results that differ from PostgreSQL's: the collation of a set-returning SQL function's column, and an old snapshot's `tableoid`.
  Refusing either would break ordinary statements, so they need the body's collations at binding time, and the partitions of the snapshot.
- A locking cursor gets 40001 when the operand of its `IN` changes, which 0.3 did not give.
- `KEY SHARE` may still differ after another transaction's `FOR NO KEY UPDATE` or aborted update on a spilled lock. Nobody has reproduced that.
- Each `FETCH` of enum or composite values reads the catalog, so it needs shard 0.
- `test_large_delete_fails_on_full_disks` and
  the SQL case `triggers-distributed-0` each failed once under load, and their output was lost. A 40001 reproduces the latter's symptom.
- A paused worker was once gone in `test_survivor_readmits_abandoned_majority`, [for an unknown reason](flaky-tests.md). It has not recurred.
- No independent review: e9691efc, e221d5e4, e3dca664, 594e56b7, 18eab412 and 45f49269. Most exclusive tests have not run on the current source.
- Two mutations are [not detected](known-bugs.md). Five remove two overlapping protections, and eight of those protections fail no test alone.
  Several repointed mutations were not run.
- Not attempted: the known issues on failback, full disks, hung disks and memory; libpg_query's node layouts, `max_open_files`,
  roles in certificates and etcd authentication. The DNS timeout, ALPN lists and RocksDB's callbacks have no test.

## Snapshots

Built: [time leases](time-intervals.md) with one time server, and the [resolved timestamp](change-stream.md). The rounds remain as the
fallback, because a time quorum lost availability.

- One unavailable shard returns the whole cluster to rounds, which matters on a large fleet.
- Not measured: link delays, 300 workers, and the cost of a REPEATABLE READ lookup beside a READ COMMITTED one.
- Not started: follower reads, and a tree of workers for the resolved timestamp.

## Throughput

Built: [hot rows on default tables](hot-rows.md), [point plans and huge pages](short-statements.md), [flat log entries](log-path.md) and
[cores for busy loops](core-allocation.md).

- The uniform mix costs 79 to 86 µs against the target of 70, after [batched replies](client-replies.md). Point plans on workers, flat requests and merged
  log entries are not built, because one replica gained only 6%. Untried: a post-link optimizer, batched replies for TLS clients, and sending a routine's statements together.
- With thousands of clients, a stall of over 4 s, or one error of an interactive speculation, can [collapse the hot rows](production-fleet.md).
- Flushes and compactions avoid the cores of busy loops. That is not measured with a backlog of compactions, or with cold data.
- Core binding has no switch, and only a bound loop itself can release its core.
- Light load is unchanged. Paced syncs and a late third replica [gained at most 7%](cores-follow-load.md). One loop per process gains 23%, but
  shards and sessions cannot move between loops.
- Increments in modifying CTEs, in triggers, after a routine's `COMMIT` and after `tessera_next_xact_id` do not speculate.
  An aborted predecessor gives 40001 instead of a rerun. A revalidation can get 40P01 beside a local unique index.
- Not measured: most changes by themselves on an idle machine, one listing on real processes, and long runs.
  Nobody has tested page retention with bursts near the memory budget.

## Size

Built: [ingestion, table files for copies and catch-up from disk](ingestion.md), [reclamation by scans](space-reclamation.md) and
[row expiry](row-expiry.md). The speed targets are missed.

- Loads take 4.7 times PostgreSQL's CPU time, and each replica builds its own files. `CREATE INDEX CONCURRENTLY` takes 10 to 15 times.
  Entries of GIN and non-unique global indexes are written twice. A rollback scans the whole key range of its insertions.
- A refill copies 80 to 119 MB/s on four shared cores, and starts a shard again after a restart.
- Reclaiming 7.5 million rows took 504 CPU seconds and 180 s on a loaded machine, against the manual's two minutes.
- Expiry deletes about 5,000 rows per second and table with a development build. Slow triggers can occupy a coordinator's four passes.
- A restart or copy forgets the disk reserve for purges. A change stream can end with 53200 under memory pressure, and then resumes without loss.
- Not measured: the mix's p99 beside loads, refills and expiry. The sizing table has the old rates.
- Cold data misses its target. Storage is only a third of the workers' CPU time there, so [tuning it](cold-reads.md) cannot close the gap.

## Failures

Built: [restart proofs and local outages](local-outages.md), [id ranges](id-ranges.md), [automatic balancing](automatic-balancing.md),
the [detection of slow workers](failure-detection.md), [rolling upgrades](rolling-upgrades.md), [moves without aborts](moves-without-aborts.md),
and the operator's metrics and settings.

- The formats are recorded, so a later change needs a gate. CI upgrades between two version ranges of one build, and no commit is pinned.
- A coordinator that restarts while shard 0 is down cannot use tables, and cached views, types and sequences expire. The catalog needs copies on other shards.
- Most pause targets hold only in the simulation. The loss of etcd's leader with a worker takes 1.5 to 2.2 s, and a silent zone with an election of etcd
  probably over 2 s. After two workers have been paused, detecting the next pause takes 1.2 s.
- A killed coordinator gave a p99 of 465 ms, against 51 ms in 0.3, in [single runs at unequal rates](release-measurements.md). It may be a regression.
- Transactions that cannot migrate block a move, and a stopping worker aborts them after 10 s. A multi-shard statement can get 40001 at a cutover.
- Balancing counts requests instead of CPU time. Disk balancing has only a unit test.
- The `n_tup_*` counters are NULL, `ALTER SYSTEM` covers no node flags, and the dashboard has not been opened in Grafana.
- That 0.3 refuses an upgraded log was checked in its source, not with its binary.

## Routines

Built: [procedures](stored-procedures.md), [functions and aggregates](user-functions.md), [triggers](triggers.md), and [user types](user-types.md).

- Not started: operators, casts, `WHERE CURRENT OF`, most built-in trigger functions, and execution on workers. Functions and triggers have no simulation test.
- 0A000: a function that is not inlined in a check, an index, `ON CONFLICT DO UPDATE` or `LIMIT`, and overloads such as `round(float8, int)`.
- With development builds: an audit trigger takes 5 to 10 times PostgreSQL's time, with a round trip per row.
  Cascades beside an `AFTER` row trigger take 100 times if the children are not colocated. A filter on a set function reads the whole set.
- PostgreSQL's `plpgsql.sql` matched in 777 of 926 statements on an early build. The errors of its other regression files are not reviewed.

## Feed

Built: the [change stream](change-stream.md), publications, durable slots, `pgoutput` and [subscriptions](subscriptions.md).

- Not started: slots that divide the shards, and the lag in the console. Subsets of `publish` stay 0A000, because net effects cannot give them correctly.
- One loop reads a stream, and it fell behind on 40 workers. One loop also applies a subscription.
- Subscriptions have no simulation test. `binary`, `streaming` and `two_phase` give 0A000, any failure restarts the unfinished copies, and a coordinator that cannot
  reach the publisher keeps its subscriptions. Only PostgreSQL 15 and Tessera have been publishers, and Debezium has not been run.
- Stalled streams exceed the memory budget, and a lagging slot holds the horizon of all databases.
- Untested: etcd restored from an old copy, and an abandonment that loses a streamed commit.

## Production

Built: the [production day](production-day.md), the [counts by fleet size](fleet.md), [power losses on seven machines](real-machines.md),
the [runs on 40 and 100 workers](production-fleet.md), and the [final check](final-check.md).

- **The day does not hold 250,000 transactions/s.** Without events, 40 workers reach 232,000 to 249,000 at a p99 of 229 to 403 ms. `ADD COLUMN` then stalls the mix for 21 s, the rate
  does not recover, and the archive and the feed fall behind. None of these three has an expected failure.
- The peak on 100 workers is 750,000, at 69% of linear scaling. No old build ran on those machines.
- The archive lags 6.7 s in a rolling upgrade, probably because a stopping coordinator does not give it up.
- The day's benchmark has not run on data larger than memory, or with `--hosts` on real machines. Its load has gaps between segments.
- 300 real workers did not start on four cores, so their idle cost of 1.4 cores is extrapolated from 120. Each move sends five map versions to every node.
- The simulated power loss keeps direct writes, so a missing sync of the log would have passed.
- Citus and bench/BASELINE were not measured again, and no published run is known to include compactions. `make demo` and the package have not run on a fresh machine.

## Queries

Built: [ordered reads](ordered-reads.md), [reads of all shards per loop](all-shard-reads.md), [listed keys](listed-keys.md), [job queues](job-queues.md), and the advice on global indexes.

- CPU time against PostgreSQL, in single runs on a loaded machine: an index lookup 4 times, an insert of 100 rows 5.5, a pipeline of inserts 2.6, and
  a queue with ten jobs per statement 6.8. Nothing was measured at 10 million rows.
- TPC-C ran at 0.74 times PostgreSQL and `oltp_write_only` at 0.95 on a noisy host, against 1.1 and 1.6 for 0.3. They may be regressions.
- Undistributed tables are on different shards, so their joins run on the coordinator. The cost model's choice of lookup joins is unchanged.
- Slower than 0.3: reading a whole ordered cursor, long `DISTINCT` pages, and an ordered scan without matches. The coordinator
  reads pages instead of merging streams. An update of an indexed column in a million rows took 37 s against 21 s, with a development build.
- A `SERIALIZABLE` writer validates every shard after a read of all shards. No test covers the 1 s timeout on another consumer's lock attempt.
- Not started: covering global indexes, reference tables on several shards, multi-row inserts, DDL per loop, and the exchange between workers.

## Structure

Built: the coordinator's directories, the [development preset](edit-cycle.md), the [catalog by OID](oid-catalog.md), tests and benchmarks by
feature, the changelog of 0.3 and the page of known issues.

- The include cycles remain, and the build does not enforce the order within the coordinator, the participant or the executor.
  `SessionContext` is partly split, and `ShardParticipant` is not. The four wide headers are unchanged.
- The fields of tables are still in `RelationDescriptor`. Query compilation and two DDL paths do not use `resolve_and_lock`.
  The binder keeps two rules for views of 0.2, an old interval cast, and its tolerance of definitions that do not bind.
- `.ci/run` misses its 20 minutes. The tests on real processes run alone, to keep them [reliable](flaky-tests.md), and the sanitizers follow. Dozens of tests still sleep for a lock wait.
- Unity builds hide missing includes, which keeps breaking the release build.
- About 110 tests are `exclusive`, including five large restores. The new schedule of CI has not run on 2 cores.
- Nobody has tried the architecture page's steps for adding a statement. The duration tables in schema-changes.md and arrays-and-json.md were measured on a
  loaded machine, and the rates of the sizing section are old.

## Recovery

Built: [physical backups, the archive, point-in-time restore, S3 and encryption](archive.md), and [standbys and the restore of one table](standby.md).

- A standby needs the source's shard count, ends at a gap, replays through one connection, and has no metric or simulation test. Following an S3 archive is untested.
- No object exceeds 2 GiB, so there are no multipart uploads.
- All blocks pass through one process, so throughput does not add up over workers: 40 of them saved 37 to 83 MB/s to S3. `backup --base` reads every row.
- `--to-time` is exact only to the precision of cluster time.
- The archive has no simulation test, and its S3 tests are skipped without micromamba. Untested: a gap from low disk space, sequences without
  time leases, and steps of the coordinators' clocks.

## Applications

Built: [GIN indexes and text search](gin-indexes.md), [notifications](notifications.md), [row security](row-security.md),
[materialized views](materialized-views.md), [ranges and exclusion constraints](exclusion-constraints.md), [partitioning](partitioning.md), [`MERGE`](merge.md),
[collations](collations.md), column privileges, `bit`, `ctid` and the predefined roles.

- Not started: `CREATE COLLATION`, indexes in linguistic order, and Medusa in the client tests.
- `ATTACH` and `DETACH` copy rows, and attaching refuses older snapshots of the parent. A table lock covers all partitions, a partition's own index serves no query on
  the parent, and creating 980 partitions takes 19 s. Expression keys give 0A000. Partitions and `MERGE` have no simulation test, and were hardly timed beside PostgreSQL.
- [28 of the 30 programs install](applications.md), but only 12 were run. Kill Bill needs event triggers, and Liberapay operators and casts.
- Selective GIN searches on 2,048 shards take 7 to 40 times PostgreSQL's CPU time, and inserts 6 to 8 times. A point read under a policy costs
  up to half as much again. Materialized views and exclusion constraints were not timed.
- Listeners are disconnected when shard 0 fails over. Shard 0 votes in every notifying commit.
- `GRANT EXECUTE` accepts any signature of a built-in function, and records nothing.
- An update that changes no value keeps the row's `ctid`.
