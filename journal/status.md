# Open work

[Known issues](../docs/known-issues.md) lists the open bugs, and [performance](../docs/performance.md) has the figures.

## Correctness

Built: [proof of current replicas](proof-of-current-replicas.md), zone repair, [version headers](row-identity.md), the
[lock wait rule](lock-wait-rule.md), [evaluation order](evaluation-order.md), references by OID, [login storms](login-storms.md),
the console's fixes and certificate hosts.

- **First:** the five silent differences at the top of the known issues. Each has an expected failure. 0A000 would be a fix for most.
- Each coordinator restart adds a chance of 1 in 512 that a cluster takes a foreign transaction id for its own. Ids below 2^53
  leave no room for a cluster number; smaller blocks or blocks that survive a clean restart would lower the chance.
- A locking cursor gets 40001 when the operand of its `IN` changes, which 0.3 did not give.
- Coordinators keep using clock snapshots after they have detected a violation of the rate assumption. They should return to rounds.
- These late fixes have tests, but no independent review: e9691efc (errors after a routine's `COMMIT`), e221d5e4 (lockers of a row, which
  also changed the model in `row_identity_test.cpp`) and e3dca664 (no lease during an abandonment).
- Of 24 histories recorded under faults on the source of 78a1a92b, none had a data violation. Two failed the check because a `VACUUM` exceeded the
  client's 15 s timeout while it waited for the horizon. With a longer timeout it took up to 15.3 s, and 16.4 s on 0.3. That wait should be shortened.
- With a development build at a load of about 100, `test_extended_workload` once caused no deadlock, and an etcd unit test timed out.
  With release builds the former causes 19 to 26 deadlocks, against 14 to 21 on 0.3.
- Two mutations are [not detected](known-bugs.md). Five remove two overlapping protections, and eight of those protections fail no test alone.
- Not attempted: the known issues on failback, full disks, hung disks and memory; libpg_query's node layouts, `max_open_files`,
  roles in certificates and etcd authentication. The DNS timeout, ALPN lists and RocksDB's callbacks have no test.

## Snapshots

Built: [time leases](time-intervals.md) with one time server. The rounds remain as the fallback, because a time quorum lost availability.

- The mix keeps less than the target of 95% beside a reader. The reader's wait could overlap its first read.
- One slow worker or unavailable shard returns the whole cluster to rounds, which matters on a large fleet.
- Not measured: link delays, 300 workers, and the cost of a REPEATABLE READ lookup beside a READ COMMITTED one.
- Not started: the resolved timestamp, which feeds and archives need, and follower reads.

## Throughput

Only `--mix procedures` exists. Procedures do not speculate. The execution profile dates from 0.3.

## Routines

Built: [nested statements](nested-statements.md), the [PL/pgSQL parser](plpgsql-parser.md), `DO`, [procedures](stored-procedures.md),
[domains and composite types](user-types.md).

- Not started: functions, SQL bodies, cursors in PL/pgSQL, polymorphism, `SECURITY DEFINER`, `SET`, triggers, aggregates, operators, casts,
  and execution on workers.
- A call from within a running query has only a unit test. `INSERT ... SELECT` must first drain its pipelined requests.
- A procedure's cached definition expires after 1 s, so `CALL` depends on shard 0. Procedures have no simulation test.
- Arithmetic loops take about ten times as long as in PostgreSQL, and alternating reads and writes of an array are quadratic.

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
- `.ci/run` misses its 20 minutes. The sanitizer build and its simulations take over 20 by themselves, and a few of their shards run for over 10.
- About 110 tests are `exclusive`, including five large restores. The new schedule of CI has not run on 2 cores.
- locks.md, queries.md and sql.md are only partly rewritten around rules, and docs/console.png is outdated.

## Not started

Size, Failures, Recovery, Feed, Applications and Production.
