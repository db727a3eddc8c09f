# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed.
Entries describe the code as it was when they were written. The [manual](../docs) describes it today.

[status](status.md) lists the open work. [bugs/](bugs) has one entry for each bug found since release 0.2, named by its symptom.

## Commits and snapshots

| Entry | Decision |
|---|---|
| [commit-protocol](commit-protocol.md) | The decision lives on a home shard, and votes are logged in one parallel round. |
| [snapshots-and-deadlocks](snapshots-and-deadlocks.md) | Snapshots come from the workers' clocks, and probes find deadlocks. |
| [hinted-snapshots](hinted-snapshots.md) | Reads start at a predicted timestamp, beside their round of the quorum. |
| [time-intervals](time-intervals.md) | Snapshots came from a clock while all workers held a time lease. The timestamp quorum has replaced that. |
| [confirmation-rounds](confirmation-rounds.md) | A current read or an uncommitted write waited for a round trip to a follower. Deleted. |
| [commit-bounds](commit-bounds.md) | Commits follow a fresh round, the connection withholds unstable answers, and primaries run the rounds of releases. |
| [timestamp-quorum](timestamp-quorum.md) | A majority of five members replicates the highest timestamp. |
| [catalog-timestamp](catalog-timestamp.md) | A log of changed keys, and its position in the quorum, validate cached definitions beside each statement. |
| [clocks](clocks.md) | Peers grant leases together with timestamp ceilings. |
| [serializable](serializable.md) | SERIALIZABLE validates its reads at commit. |
| [id-ranges](id-ranges.md) | Only reserved ranges of transaction ids get verdicts. |
| [statement-atomicity](statement-atomicity.md) | A statement runs again only after every shard has undone it. |
| [nested-undo](nested-undo.md) | A statement starts again only if all effects of its routines can be undone, and it owns their snapshot. |
| [savepoints](savepoints.md) | Savepoints cost no message until a rollback. |

## Locks and hot rows

| Entry | Decision |
|---|---|
| [row-identity](row-identity.md) | A reinserted row is a new row, under one visibility rule. |
| [lock-wait-rule](lock-wait-rule.md) | A changed subquery operand repeats the statement, after it has locked all of its rows. |
| [table-locks](table-locks.md) | Readers record table locks on their coordinator until LOCK TABLE announces itself. |
| [ddl-on-busy-tables](ddl-on-busy-tables.md) | Statements wait for DDL on their coordinator, and share the new definition. |
| [job-queues](job-queues.md) | `SKIP LOCKED` consumers share what they know about locked rows. |
| [hot-rows](hot-rows.md) | A row's lock is released before its commit is durable. |
| [escrow](escrow.md) | Increments of declared columns share the row's lock. |
| [speculative-increments](speculative-increments.md) | Increments of hot rows share it without a declaration. |
| [hot-row-convoys](hot-row-convoys.md) | Non-interactive increments speculate from their first run, and again after an expired window. |
| [claims](claims.md) | An increment waits instead of locking exclusively, so that no disturbance changes its lock mode. |
| [ledger-claims](ledger-claims.md) | A non-interactive transaction examines each step, so that triggers, functions and upserts take claims. |
| [converting-old-definitions](converting-old-definitions.md) | Old views and bodies are rewritten once, so the binder has one meaning for each text. |
| [early-release-stays](early-release-stays.md) | Default tables keep early release and hidden speculation. |

## Replication and failures

| Entry | Decision |
|---|---|
| [replication](replication.md) | Each shard has a log, and a worker's shards share its files. |
| [controller](controller.md) | One elected controller appoints the primaries. |
| [failure-detection](failure-detection.md) | Peers report failures, and the lease is short. |
| [coordinator-failure](coordinator-failure.md) | The generator limits its concurrent logins after a coordinator is killed. |
| [cold-primaries](cold-primaries.md) | Cache fills made failovers slow under load; handovers still are. |
| [local-outages](local-outages.md) | Shared memory proves a restarted disk current, and unavailable shards fail at once. |
| [lost-members](lost-members.md) | A clean stop is recorded in etcd, and an operator can abandon a worker. |
| [proof-of-current-replicas](proof-of-current-replicas.md) | An abandonment waits out a lease, and witnesses remember each worker's syncs. |
| [retired-relations](retired-relations.md) | Until 0.8, the source of a rewrite stayed until all replicas had its commit, so that a repair could repeat it. |
| [replica-barrier](replica-barrier.md) | A schema change waits for all replicas or has the late ones recorded, so an abandonment refuses instead of repairing. |
| [undetectable-faults](undetectable-faults.md) | Which faults no protocol can detect, and which refusals must stay. |
| [system-assumptions](system-assumptions.md) | A shard's log allocates ids, and EIO counts as corruption. |
| [consistency-check](consistency-check.md) | Replicas are compared at a snapshot, without a log entry. |

## Moves and upgrades

| Entry | Decision |
|---|---|
| [shard-moves](shard-moves.md) | A move copies, catches up and drains before its cutover. |
| [joint-membership](joint-membership.md) | A move needs majorities of both the old and the new replicas. |
| [migration-at-each-cutover](migration-at-each-cutover.md) | Open transactions migrate at each cutover. |
| [move-cost](move-cost.md) | Small copies and deletions are durable through the log. |
| [rebalancing](rebalancing.md) | Moves, drains and replacements are one mechanism. |
| [automatic-balancing](automatic-balancing.md) | The controller cools hot workers, by changes of primary first. |
| [rolling-upgrades](rolling-upgrades.md) | Nodes accept a range of versions, and a cluster version gates new formats. |

## Feeds and backups

| Entry | Decision |
|---|---|
| [change-stream](change-stream.md) | Feeds read committed versions up to a resolved timestamp. |
| [subscriptions](subscriptions.md) | A subscription commits its position with its rows. |
| [notifications](notifications.md) | How `NOTIFY` reaches the listeners of all coordinators. |
| [archive](archive.md), [backup](backup.md) | Backups and archives store rows at resolved timestamps, which replaced `COPY` at an exported snapshot. |
| [standby](standby.md) | A standby replays the archive, and one table can be restored from it. |

## Network and CPU

| Entry | Decision |
|---|---|
| [transport](transport.md) | Two machines share one paced connection. |
| [shared-memory](shared-memory.md) | Nodes of one machine exchange messages without system calls. |
| [tls](tls.md) | Nodes authenticate each other, and encrypt between machines. |
| [runtime](runtime.md) | Our own coroutine type runs on our own `epoll` loops. |
| [scheduler](scheduler.md) | Long work runs in the background, or keeps its thread while the loop moves. |
| [cores-follow-load](cores-follow-load.md) | Coordinators share a port, and loops poll only when busy. |
| [core-allocation](core-allocation.md) | A busy loop claims a core. |
| [login-storms](login-storms.md) | Logins yield to established sessions. |
| [cpu-per-transaction](cpu-per-transaction.md) | The roofline, and what each change saved. |
| [short-statements](short-statements.md) | Point plans skip the coordinator's operators, and busy nodes keep their huge pages. |
| [client-replies](client-replies.md) | One system call sends the replies of a loop iteration. |
| [build-optimization](build-optimization.md) | The binary is built with ThinLTO and a recorded profile. |

## Storage and memory

| Entry | Decision |
|---|---|
| [log-path](log-path.md) | Log entries are encoded once and written with direct I/O. |
| [storage-engine](storage-engine.md) | Write buffers and a row cache stand in front of RocksDB. |
| [cold-reads](cold-reads.md) | Event loops poll for disk reads, and files are aligned to shards. |
| [compaction-pacing](compaction-pacing.md) | Flushes follow the writes, and compactions get a share of a core that rises with their debt. |
| [space-reclamation](space-reclamation.md) | Samples find the garbage in table files, and a full disk refuses writes. |
| [row-expiry](row-expiry.md) | A background session deletes expired rows in batches. |
| [memory-budget](memory-budget.md) | One budget is divided among caches, logs and transactions. |
| [spilling](spilling.md) | Sorts, joins and aggregates move rows to temporary files. |

## Large statements

| Entry | Decision |
|---|---|
| [spilled-transactions](spilled-transactions.md) | Large transactions page their locks and writes to a private relation, which is merged after the commit. |
| [large-statements](large-statements.md) | Pending keys wait in a temporary file, and COPY converts its fields on a thread pool. |
| [bulk-statement-errors](bulk-statement-errors.md) | Statements on many shards verify their rows' order afterwards, and rank their errors like PostgreSQL. |
| [bulk-operations](bulk-operations.md) | What limited COPY and reports. |
| [bulk-costs](bulk-costs.md) | Compactions, not the log, dominate loads. |
| [ingestion](ingestion.md) | Large insertions are written once, and sorted runs are ingested. |
| [staged-rewrites](staged-rewrites.md) | Rewrites and index builds load an unpublished relation without row locks. |
| [concurrent-distribution](concurrent-distribution.md) | The source's primary collects changed keys, and one transaction copies them in rounds. |

## Queries

| Entry | Decision |
|---|---|
| [planner](planner.md), [executor](executor.md) | Three representations of a statement, and one executor for both roles. |
| [values](values.md), [arrays-and-json](arrays-and-json.md) | How values are represented and encoded. |
| [literal-statements](literal-statements.md) | Statements that differ in literals share a plan. |
| [statistics](statistics.md) | Sampling tables outside transactions, and choosing plans by cost. |
| [joins](joins.md), [reference-tables](reference-tables.md) | Where joins run, and when a table is broadcast. |
| [all-shard-reads](all-shard-reads.md) | A loop checks its shards together and skips those without keys, and pipelines share round trips. |
| [listed-keys](listed-keys.md) | Reads of many shards look up known keys in groups instead of seeking in each shard. |
| [partial-reads](partial-reads.md) | Plans that stop at a `LIMIT`, split an `OR` or batch correlated lookups. |
| [ordered-reads](ordered-reads.md) | Each loop merges its shards lazily. |
| [evaluation-order](evaluation-order.md) | Calls with side effects run row by row, and joins keep the order of their source. |
| [merge](merge.md), [collations](collations.md) | `MERGE` uses the ordinary write paths, and indexes keep byte order under a collation. |

## Indexes, constraints and kinds of tables

| Entry | Decision |
|---|---|
| [indexes](indexes.md), [on-conflict](on-conflict.md) | Index entries are rows, local or global. |
| [gin-indexes](gin-indexes.md) | Inverted indexes and text search. |
| [exclusion-constraints](exclusion-constraints.md) | Ranges are records, and a constraint checks the neighbors of an entry. |
| [foreign-keys](foreign-keys.md) | Foreign keys use PostgreSQL's row lock modes. |
| [row-relocation](row-relocation.md) | An update of the distribution column moves the row. |
| [partitioning](partitioning.md) | Partitions share their root's relation. |
| [row-movement-triggers](row-movement-triggers.md) | A row that moves between partitions stays one update, unless a `BEFORE INSERT` trigger must run. |
| [materialized-views](materialized-views.md) | A materialized view is a table with a query. |
| [sequences](sequences.md) | Coordinators reserve ranges of values. |

## Routines and types

| Entry | Decision |
|---|---|
| [nested-statements](nested-statements.md) | Statements nest on a stack, and share one retry loop. |
| [pure-routines](pure-routines.md) | Workers run the functions of checks, indexes and generated columns with the coordinator's interpreter. |
| [plpgsql-parser](plpgsql-parser.md) | PL/pgSQL has its own parser over libpg_query's scanner. |
| [stored-procedures](stored-procedures.md) | Procedures are catalog entries that run on the coordinator. |
| [user-functions](user-functions.md), [triggers](triggers.md) | Simple SQL functions are inlined; other functions and triggers run on the coordinator. |
| [bound-bodies](bound-bodies.md) | Unquoted routine bodies are bound at their creation, like views. |
| [event-order](event-order.md) | Key checks and triggers share one queue, in the order of the rows. |
| [user-types](user-types.md) | Domains and composite types. |
| [client-idioms](client-idioms.md) | citext is a kind of value, and a dump has the distribution as labels. |

## Catalog, roles and monitoring

| Entry | Decision |
|---|---|
| [catalog](catalog.md), [pg-catalog](pg-catalog.md) | Shards check descriptor versions, and system catalogs are computed. |
| [oid-catalog](oid-catalog.md) | Objects, names and dependency rows; tables store their expressions in bound form. |
| [stored-expressions](stored-expressions.md) | Views and defaults are text with ids in place of names. |
| [access-control](access-control.md) | Roles and privileges are catalog data. |
| [role-changes](role-changes.md) | A transaction keeps its role changes private, and its commit merges them. |
| [row-security](row-security.md) | Where policies are applied. |
| [statement-statistics](statement-statistics.md), [web-console](web-console.md) | Each loop counts for itself, and the console only runs SQL. |

## Measurements

| Entry | Subject |
|---|---|
| [fleet-at-brief-size](fleet-at-brief-size.md) | Where the time goes on 40 workers at 50,000 transactions/s: the starting point of the speed work. |
| [fleet-with-claims-and-quorum](fleet-with-claims-and-quorum.md) | Where the time goes on 40 workers with claims and the timestamp quorum. |
| [fleet-time](fleet-time.md) | Where the time goes on 102 workers. |
| [production-fleet](production-fleet.md) | What stopped 250,000 transactions/s on separate machines, and the peak of 100 workers. |
| [fleet](fleet.md) | What limited 40 and 1,000 machines. |
| [production-day](production-day.md) | One benchmark runs all events in one cluster. |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of releases 0.5 to 0.8 cost. |
| [merge-of-0.9](merge-of-0.9.md) | One revert joined the features of 04f9b676 with the fixes of 0.8, and what that cost in speed. |
| [side-by-side](side-by-side.md) | The runs behind the ratios to Citus, PostgreSQL and release 0.1. |
| [release-measurements](release-measurements.md) | The release build on one machine: events, overload, CPU, bulk operations and backups. |
| [baseline](baseline.md), [release-0.1-measurements](release-0.1-measurements.md) | The figures of earlier builds. |

## Testing

| Entry | Subject |
|---|---|
| [simulation](simulation.md), [model-test](model-test.md) | What the deterministic simulation found, and what it missed. |
| [fault-suite](fault-suite.md), [real-machines](real-machines.md) | Client histories under faults. |
| [final-check](final-check.md) | The promises, and the recorded runs that checked them. |
| [promises](promises.md) | What release 0.4 promised, with the ids that tests cite. |
| [differential-tests](differential-tests.md), [postgresql-conformance](postgresql-conformance.md) | Comparisons with PostgreSQL. |
| [acceptance_tests](acceptance_tests.md) | What real clients found. |
| [applications](applications.md) | Thirty real programs, and what was run of each. |
| [known-bugs](known-bugs.md) | The state of the bugs of releases 0.1 and 0.2. |
| [leads-storage](leads-storage.md), [leads-sql](leads-sql.md) | What became of each suspected bug. |
| [flaky-tests](flaky-tests.md) | Why tests failed intermittently. |
| [edit-cycle](edit-cycle.md) | Unity groups, the compiler cache and the order of CI. |
