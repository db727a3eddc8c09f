# Open work

[Known issues](../docs/known-issues.md) lists the open bugs, and [performance](../docs/performance.md) has the figures. This page says what has been tried, and what has not.

## Hot rows

[Claims](claims.md) have ended the collapse, also [on 40 workers](fleet-with-claims-and-quorum.md). These targets are missed or not shown:

- **Interactive transactions on default tables** serve 5,000/s on 40 workers, against a target of 6,500. A checkout holds its row for 4.5 round trips between nodes. [Overlapping the `COMMIT`'s round with `PREPARE`](hot-rows.md) could gain up to 45%.
- **`ADD COLUMN`** paused 40 workers for 0.5 to 1.2 s with 8,400 connections. It also waits for a hot row's whole exclusive queue.
- **The on-sale** reaches 33,000 checkouts/s against 60,000. The hot shard's loop takes 29 µs for each, and needs 17. "Sold out" costs 1.5 reads.
- Not measured: 102 workers, a sell-out on separate machines, DDL beside 18,000 connections on a release build, and three passes in a row of the move, sell-out and failover triggers.
- [Ledgers and counters](ledger-claims.md) meet their target, but `nextval` after an increment, `UPDATE ... FROM`, deferred constraints, `NOTIFY` and tables with `UPDATE` row triggers still lock exclusively.
- With `speculative_increments`, lock probes get 40001 for uncontended rows too, where 0.8 answered.
- Trap 2 and the in-flight commit of trap 9 have tests but no failing mutation. Most directed fault scenarios use exclusive increments, so claims meet faults mainly in `ClaimFaults`, `LedgerClaimFaults` and `faults.runner --sales`.

## Timestamps

The [quorum](timestamp-quorum.md) has replaced all five mechanisms. What remains:

- **An ordinary role** kept 91% of the superuser's rate [on one machine](release-measurements.md), against a target of 95%, with a noise of 10 to 15%. On 40 workers it kept 92 and 99%.
- **Abandoned workers that keep running** still confirm commits if their side has the quorum's majority, as with three workers.
- A keyed request that finds no row tests only the ceiling while a later one is in flight. [An argument](commit-bounds.md), and no test, says that this misorders nothing.
- The variants of the rounds are [decided on one machine](timestamp-quorum.md); on 40 workers, noise hid their differences. The switch without a commit's round was not built.
- A multi-shard autocommit write, and a routine's first statement, wait for their round before they start.
- On real processes, stopped monotonic clocks were not tested under load. Reads probably repeat often while timestamps are ahead of the wall clocks.
- Not started: follower reads, and a tree of workers for the resolved timestamp.
- `admin wait` can probably succeed while a larger generation is pending. The wait in a graceful stop has no directed test, and a forced takeover's lost ceiling no mutation.

## Abandonments and old releases

- The [replica barrier](replica-barrier.md) has replaced the repair. A restore of etcd that no node can detect loses its records. A table whose change is lost in both the catalog and its shards serves its earlier rows
  after `--accept-table-loss`. Its independent test had pauses and kills, but no partitions.
- [Old definitions are converted once](converting-old-definitions.md). That entry lists the four rules that remain in the binder. Two forms in dumps of 0.5 do not load: an `OUT` parameter named `ordinality`
  beside `WITH ORDINALITY`, and schema-qualified columns of `pg_replication_slots` in a view that uses an LSN as text.

## What the merge of 0.9 still lacks

- Lookups on all shards, expiry and TPC-C were slower than in 04f9b676 ([figures](merge-of-0.9.md)), and have not been compared again with the timestamp quorum.
- `ATTACH` gives 0A000 for a table with column privileges, and for some tables with another column order. [The reference](../docs/reference/partitions.md) lists them.
- The generators of DDL and of backups have run hundreds of seeds with the new features, not thousands.
- `MERGE` and upserts under a policy with a correlated subquery took 25 to 55 times PostgreSQL's time, and row movement under triggers 6 to 12 times, with a development build on a loaded machine.
- No statement needs cluster version 2, so the gate has only a simulation test. The refusal between nodes of 0.8 and 0.9 was tried once, and has no test.

## Lost data and wrong results

| Bug | Attempts | Untried |
|---|---|---|
| [A cursor's settings](bugs/cursor-keeps-time-zone.md) below a sort or in a join key | One for each failed | |
| [The calls of a `FOR UPDATE` query follow the lock](bugs/call-follows-row-lock.md) | One corrected most cases, but repeated the writes of existing programs | |
| The collation of a set-returning SQL function's column | Refusing it would break ordinary statements | The body's collations at binding time |
| An old snapshot's `tableoid` in a default partition | The same | The partitions of the snapshot |

[No fix exists](undetectable-faults.md) for block images without witnesses, abandoned workers that keep running, and a paused holder of an advisory lock. The same holds for
the overloads of a backup of 0.4, and an LSN plus 1 of a commit of 0.4.

## Errors and waits

- Attempts failed at:
  - [55006 for DDL in routines, and two open `CREATE INDEX` statements](bugs/open-needless-errors-and-waits.md)
  - [a needless 23503](bugs/check-of-deleted-row-fails.md), [`FOR` over a failing row](bugs/loop-fails-for-unread-row.md) and [a subquery beside `FOR UPDATE`](bugs/locking-sort-refuses-subquery.md)
  - [checkpoints of prepared writes](bugs/checkpoint-of-prepared-writes-blocks-loop.md), [two hung disks](bugs/primary-with-hung-disk-never-refuses.md) and [a full disk beside a dead replica](bugs/full-disk-beside-dead-replica.md)
  - a large `DELETE` [on full disks](bugs/delete-exhausts-full-disks.md), and [its reclamation](bugs/large-delete-is-reclaimed-late.md)
  - stalled logins, and the memory of long `COPY` lines and of thousands of scans
- Fixed in part: [a cursor's changed operand](bugs/cursor-fails-for-operand-of-union.md), [a cursor beside `REINDEX`](bugs/reindex-fails-cursor.md),
  [writes to a table that is newer than the snapshot](bugs/insert-refuses-newer-table.md), and [a violating update that waits](bugs/violating-update-waits-for-lock.md).
- A change of roles in doubt [blocks logins](bugs/ddl-in-doubt-blocks-lookups.md). A catalog row for each role is untried.
- Without an attempt: [the last slot during an outage](bugs/outage-prevents-slot-invalidation.md),
  type changes under a unique pattern index, `populate_record` in a stored expression, `SELECT INTO` over a failing join, and the leak of revocation counts.
- These need a feature: [a restarted coordinator without shard 0](bugs/restarted-coordinator-needs-shard-0.md), and the revocation of certificates.
- The 40001 and 40P01 of early release and hidden speculation [stay by decision](early-release-stays.md).

## Tests

- The simulation's model has no triggers or functions.
- Rounded floats in rows that a repair saves, and two coordinators that interrupt each other's repair, have a fix but no test.
- Callers of `create_binding_context` bypass the authorization of `run_binding`. By reading, they only store, compare or print, or their statement authorizes them.
  Unlike row security, column privileges have no guard in the planner. `column_privileges_of_commands.sql` tries the commands that run a query.
- Seeds 2135, 2426 and 3461 of `test_random_events.py`, and 165 of `test_random_foreign_keys.py`, accept a statement that PostgreSQL refuses. None commits a violation.
  In 2135 and 3461 a trigger deletes the duplicates, and in 165 a moved row references itself. In 2426, which has no reduced case, a trigger defers the constraint and `COMMIT` fails.
- [flaky-tests](flaky-tests.md) lists the undetected mutations. Three tests of large inputs are skipped with sanitizers.
- The largest measured data is 36 GB, so the sizing for 9 TB is a calculation.

## Leads, from reading or seen once

- With links of 100 ms, 12 clients of one row wait up to 20 s, as in 0.6. After a partition, two moves took 30 s once with 0.6, and in none of 13 later runs.
- A load of row locks committed 17 to 28% less than with 0.6, on shared cores and with a development build.
- `EXISTS` omits the calls of a window function's argument. PostgreSQL does not.
- `test_keys_of_pending_checks_are_spilled` takes twice as long as with 0.8, [probably because it reads spilled rows](merge-of-0.9.md).
- Concurrent `SERIALIZABLE` DDL on unrelated objects often gives 40001.
- Streams with many DDL transactions seem slower than in 0.4.
- `create_distributed_table` of a table with a definition of 7 MB took 23 s, against 3 s in 0.5.
- Two of 1,200 random reports with correlated subqueries and a small `work_mem` took over 20 s, and under 1.5 s in PostgreSQL.
- [postgresql-conformance](postgresql-conformance.md) lists the remaining differences in PostgreSQL's regression files.

## Throughput

- The uniform mix costs 79 to 86 µs against the target of 70, after [batched replies](client-replies.md). Point plans on workers, flat requests and merged
  log entries are not built, because one replica gained only 6%. Untried: a post-link optimizer, batched replies for TLS clients, and sending a routine's statements together.
- Flushes and compactions avoid the cores of busy loops. That is not measured with a backlog of compactions, or with cold data.
- Core binding has no switch, and only a bound loop itself can release its core.
- Light load is unchanged. Paced syncs and a late third replica [gained at most 7%](cores-follow-load.md). One loop per process gains 23%, but
  shards and sessions cannot move between loops.
- Increments in modifying CTEs, in triggers, after a routine's `COMMIT` and after `tessera_next_xact_id` do not speculate.
  An aborted predecessor gives 40001 instead of a rerun. A revalidation can get 40P01 beside a local unique index.
- Not measured: most changes by themselves on an idle machine, one listing on real processes, and long runs.
  Page retention is untested with bursts near the memory budget.

## Size

- Loads take 4.7 times PostgreSQL's CPU time, and each replica builds its own files. `CREATE INDEX CONCURRENTLY` takes 10 to 15 times.
  Entries of GIN and non-unique global indexes are written twice. A rollback scans the whole key range of its insertions.
- A refill copies 80 to 119 MB/s on four shared cores, and starts a shard again after a restart.
- Reclaiming 7.5 million rows took 504 CPU seconds and 180 s on a loaded machine, against the manual's two minutes.
- Expiry deletes about 5,000 rows per second and table with a development build. Slow triggers can occupy a coordinator's four passes.
- A restart or copy forgets the disk reserve for purges. A change stream can end with 53200 under memory pressure, and then resumes without loss.
- Not measured: the mix's p99 beside loads, refills and expiry. The sizing table has the old rates.
- Cold data misses its target. Storage is only a third of the workers' CPU time there, so [tuning it](cold-reads.md) cannot close the gap.

## Failures

- The formats are recorded, so a later change needs a gate. No release before 0.9 can take part in a rolling upgrade, so CI upgrades between two version ranges of one build.
- A coordinator that restarts while shard 0 is down cannot use tables. The catalog needs copies on other shards.
- Most pause targets hold only in the simulation. The loss of etcd's leader with a worker takes 1.5 to 2.2 s, and a silent zone with an election of etcd
  probably over 2 s. After two workers have been paused, detecting the next pause takes 1.2 s.
- A killed coordinator gave a p99 of 465 ms, against 51 ms in 0.3, in [single runs at unequal rates](release-measurements.md). It may be a regression.
- A move aborts the transactions that cannot migrate after 30 s, and a stopping worker after 10 s. A multi-shard statement can get 40001 at a cutover.
- Balancing counts requests instead of CPU time. Disk balancing has only a unit test.
- The `n_tup_*` counters are NULL, `ALTER SYSTEM` covers no node flags, and the dashboard has not been opened in Grafana.

## Routines

- Not started: operators, casts, `WHERE CURRENT OF`, most built-in trigger functions, and execution on workers other than that of [pure routines](pure-routines.md). Functions and triggers have no simulation test.
- 0A000: a function that is not inlined in `ON CONFLICT DO UPDATE`, `LIMIT` or the `WHERE` of `FOR UPDATE`, overloads such as `round(float8, int)`, and in a check or an index a body that
  [uses a table, a sequence or the session](../docs/reference/procedures.md#checks-indexes-and-generated-columns).
- 0A000: a custom text search configuration in an unquoted body or a view. Nothing can depend on a configuration, so `DROP` would break the definition, and `pg_dump` could not order them.
- With development builds: an audit trigger takes 5 to 10 times PostgreSQL's time, with a round trip per row.
  Cascades beside an `AFTER` row trigger take 100 times if the children are not colocated. A filter on a set function reads the whole set.

## Feed

- Not started: slots that divide the shards, and the lag in the console. Subsets of `publish` stay 0A000, because net effects cannot give them correctly.
- One loop reads a stream, and it fell behind on 40 workers. One loop also applies a subscription.
- Subscriptions have no simulation test. `binary`, `streaming` and `two_phase` give 0A000, any failure restarts the unfinished copies, and a coordinator that cannot
  reach the publisher keeps its subscriptions. Only PostgreSQL 15 and Tessera have been publishers, and Debezium has not been run.
- A lagging slot [holds the horizon of all databases](bugs/unpublished-shard-pauses-stream.md).
- Untested: an abandonment that loses a streamed commit.

## Production

- **The day does not hold 250,000 transactions/s.** Without events, 40 workers reach 232,000 to 249,000 at a p99 of 229 to 403 ms. `ADD COLUMN` then stalls the mix for 21 s, the rate
  does not recover, and the archive and the feed fall behind. None of these three has an expected failure. That run preceded claims and the timestamp quorum.
- The peak on 100 workers is 750,000, at 69% of linear scaling. No old build ran on those machines.
- The archive lags 6.7 s in a rolling upgrade, probably because a stopping coordinator does not give it up.
- The day's benchmark has not run on data larger than memory, or with `--hosts` on real machines. Its load has gaps between segments.
- 300 real workers did not start on four cores, so their idle cost of 1.4 cores is extrapolated from 120. Each move sends five map versions to every node.
- The simulated power loss keeps direct writes, so a missing sync of the log would have passed.
- Citus and bench/BASELINE were not measured again, and no published run is known to include compactions. `make demo` and the package have not run on a fresh machine.

## Queries

- CPU time against PostgreSQL, in single runs on a loaded machine: an index lookup 4 times, an insert of 100 rows 5.5, a pipeline of inserts 2.6, and
  a queue with ten jobs per statement 6.8. Nothing was measured at 10 million rows.
- TPC-C ran at 0.74 times PostgreSQL and `oltp_write_only` at 0.95 on a noisy host, against 1.1 and 1.6 for 0.3. They may be regressions.
- Undistributed tables are on different shards, so their joins run on the coordinator. The cost model's choice of lookup joins is unchanged.
- Slower than 0.3: reading a whole ordered cursor, long `DISTINCT` pages, and an ordered scan without matches. The coordinator
  reads pages instead of merging streams. An update of an indexed column in a million rows took 37 s against 21 s, with a development build.
- A `SERIALIZABLE` writer validates every shard after a read of all shards. No test covers the 1 s timeout on another consumer's lock attempt.
- Not started: covering global indexes, reference tables on several shards, multi-row inserts, DDL per loop, and the exchange between workers.

## Structure

- The include cycles remain, and the build does not enforce the order within the coordinator, the participant or the executor.
  `SessionContext` is partly split, and `ShardParticipant` is not. The four wide headers are unchanged.
- The fields of tables are still in `RelationDescriptor`. Query compilation and two DDL paths do not use `resolve_and_lock`.
- `.ci/run` with an empty compiler cache probably exceeds 35 minutes. Its longest parts are clang-tidy, and the build and simulations with sanitizers.
- Unity builds hide missing includes, which broke the release build twice.
- About 180 tests are `exclusive`, including five large restores. The new schedule of CI has not run on 2 cores.

## Recovery

- A standby needs the source's shard count, ends at a gap, replays through one connection, and has no metric or simulation test. Following an S3 archive is untested.
- No object exceeds 2 GiB, so there are no multipart uploads.
- All blocks pass through one process, so throughput does not add up over workers: 40 of them saved 37 to 83 MB/s to S3. `backup --base` reads every row.
- `--to-time` is exact only to the precision of cluster time.
- The archive has no simulation test, and its S3 tests are skipped without micromamba. Untested: a gap from low disk space, and steps of the coordinators' clocks.

## Applications

- Not started: `CREATE COLLATION`, indexes in linguistic order, and Medusa in the client tests.
- `ATTACH` and `DETACH` copy rows, and attaching refuses older snapshots of the parent. A table lock covers all partitions, a partition's own index serves no query on
  the parent, and creating 980 partitions takes 19 s. Partitions and `MERGE` have no simulation test, and were hardly timed beside PostgreSQL.
- [0A000 for partitions](../docs/reference/partitions.md#not-supported): expression keys, `DETACH CONCURRENTLY`, policies, column privileges or a foreign key's reference on one partition,
  and whole-row checks and indexes beside another column order. An inherited index has no catalog entry, so it cannot have a comment.
- [28 of the 30 programs install](applications.md), but only 12 were run. Kill Bill needs event triggers, and Liberapay operators and casts.
- Selective GIN searches on 2,048 shards take 7 to 40 times PostgreSQL's CPU time, and inserts 6 to 8 times. A point read under a policy costs
  up to half as much again. Materialized views and exclusion constraints were not timed.
- Listeners are disconnected when shard 0 fails over. Shard 0 votes in every notifying commit.
- `GRANT EXECUTE` accepts any signature of a built-in function, and records nothing.
- An update that changes no value keeps the row's `ctid`.
