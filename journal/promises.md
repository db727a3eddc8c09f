# Promises

This file records what Tessera promised at commit 69275bd (release 0.2), and is not updated. Tests and bug
reports cite its ids. A source is a document at that commit, or the original requirements or design, which
are not in the repository.

## Requirements

|Id|Promise|Source|
|-|-|-|
|P1|An acknowledged commit is durable and atomic: every shard shows all of its writes or none, after any crashes and restarts.|requirements|
|P2|A query never sees part of a multi-shard transaction; it waits on undecided rows instead of returning them.|requirements|
|P3|A client that got no answer can look up its transaction id and get a final verdict, committed or aborted, within 30 s of the cluster being reachable.|requirements|
|P4|Shard moves never lose or duplicate rows; during cutover, writes may pause up to 2 s or fail with a retryable error, but are never silently dropped.|requirements|
|P5|When a worker is unreachable, its shards refuse writes instead of accepting writes they cannot commit safely.|requirements|
|P6|A statement sees every commit acknowledged before its snapshot began, through any coordinator; P1 to P6 do not depend on synchronized clocks.|design|
|P7|Losing one machine with its disk loses nothing; a node with an old or empty disk catches up before it votes or answers.|design|
|F1|Recovery decides each of 3,000 transactions that a crashed coordinator left prepared, which frees their row locks.|requirements|
|F2|Catch-up converges for a moved shard taking 8,000 writes/s, and stale routing never reaches the old copy.|requirements|
|F3|Cross-shard lock cycles do not collapse throughput.|requirements|
|BR-1|The system is C++, shared-nothing, and runs hundreds of node processes on one machine.|requirements|

## Commit, durability and verdicts

|Id|Promise|Source|
|-|-|-|
|TX-1|40001 and 40P01 mean no commit; an unknown outcome is 08007 with the id; no other error hides a commit.|design|
|TX-2|Transaction ids are never reused, however often etcd is restored or lost.|CHANGELOG.md|
|TX-3|`pg_xact_status` on any coordinator gives `committed`, `aborted`, `in progress`, or NULL after 24 h, never a guess.|design|
|TX-4|`tessera_resolve_xact` returns `committed`, or makes a commit impossible and returns `aborted`.|docs/guide/retries.md|
|TX-5|`tessera_next_xact_id` gives the id of the session's next transaction.|design|
|TX-6|Looking up a reserved id does not abort its transaction.|CHANGELOG.md|
|TX-7|`run_exactly_once` commits once despite killed or paused coordinators and half-open connections.|docs/guide/retries.md|
|TX-8|A commit waits for durability at any `synchronous_commit`, and no timeout interrupts it.|docs/reference/sessions.md|
|TX-9|Deferred checks and `ON COMMIT` actions precede the commit.|CHANGELOG.md|
|TX-10|No crash or rollback repeats a sequence value, and each session's values are in order.|docs/reference/sessions.md|
|TX-11|Savepoints cover writes, locks, DDL and `SET`; a failed block answers 25P02.|docs/reference/sessions.md|
|TX-12|A coordinator's unprepared transactions lose their locks when it exits or is silent for 3 s.|docs/internals/transactions.md|
|TX-13|An id that no coordinator has assigned yet gives 22023.|docs/reference/sessions.md|
|TX-14|A coordinator's prepared transactions are settled without it.|docs/reference/guarantees.md|
|TX-15|`setval` and `DROP SEQUENCE` discard reserved ranges on all coordinators; `ALTER SEQUENCE` is transactional.|docs/reference/sessions.md|
|TX-16|After a shard loses its primary, `ROLLBACK TO` or `COMMIT` of a transaction with locks there gives 40001.|docs/reference/sessions.md|

## Isolation and locks

|Id|Promise|Source|
|-|-|-|
|ISO-1|Under READ COMMITTED, the default, a writer waits and re-evaluates without a serialization error.|design|
|ISO-2|REPEATABLE READ is cluster-wide snapshot isolation.|design|
|ISO-3|SERIALIZABLE transactions are serializable on any shards, including reads before `ROLLBACK TO`; one without locks never fails because of others.|docs/reference/serializable.md|
|ISO-4|Versions stay while a live node's snapshot needs them; a read below the horizon gives 72000.|docs/internals/transactions.md|
|ISO-5|A cursor reads the snapshot of its `DECLARE`; `FOR UPDATE` locks only the rows that a cursor, `LIMIT` or `Execute` fetches.|CHANGELOG.md|
|ISO-6|A deleted and reinserted row is a new row for waiters and snapshots.|CHANGELOG.md|
|ISO-7|SERIALIZABLE gives 40001 for a duplicate of a key that it read as absent.|CHANGELOG.md|
|ISO-8|A READ COMMITTED statement follows a row whose primary key has changed concurrently.|docs/reference/sql.md|
|ISO-9|A REPEATABLE READ transaction gets 40001 from a table created, truncated or rewritten after its snapshot.|docs/reference/schema-changes.md|
|LOCK-1|All locks are cluster-wide, obey `lock_timeout` and take part in deadlock detection.|docs/reference/locks.md|
|LOCK-2|Row locks conflict as tabulated, and `LOCK TABLE` has PostgreSQL's eight modes and `NOWAIT`.|docs/reference/locks.md|
|LOCK-3|A deadlock's youngest member gets 40P01; DDL is the victim only if the cycle has nothing else.|docs/internals/transactions.md|
|LOCK-4|Multi-row statements on the same rows, and waits that queue reordering resolves, give no 40P01.|CHANGELOG.md|
|LOCK-5|`NOWAIT`, `SKIP LOCKED` and `pg_try_` functions find no locks of an acknowledged commit, rollback or error.|CHANGELOG.md|
|LOCK-6|`NOWAIT` and `lock_timeout` end the wait for a row whose commit is in doubt.|CHANGELOG.md|
|LOCK-7|A READ COMMITTED statement that waited for a table lock sees the holder's commit.|docs/reference/locks.md|
|LOCK-8|A transaction that lost a table or advisory lock gets 40001 before it returns rows or commits a write.|CHANGELOG.md|
|LOCK-9|Advisory locks end with their client or coordinator; a lost session-level lock gives 57P01.|docs/reference/locks.md|
|LOCK-10|A session that lost a session-level advisory lock reads and commits nothing.|docs/reference/guarantees.md|
|LOCK-11|Advisory locks exclude across coordinators; a session can hold 16,384 (54000).|docs/reference/locks.md|
|LOCK-12|`ACCESS EXCLUSIVE` waits for readers on all coordinators and blocks later ones; `LOCK TABLE` gives 40001 if one is silent for 5 s.|docs/reference/locks.md|

## Hot rows and escrow

|Id|Promise|Source|
|-|-|-|
|HOT-1|Speculative increments give only results that PostgreSQL could give; `speculative_increments = false` disables them.|docs/guide/hot-rows.md|
|HOT-2|After early release, a successor sees all of its predecessor's writes, commits after it, and gets 40001 if it aborts.|docs/guide/hot-rows.md|
|HOT-3|A row's waiter is directly overtaken at most 8 times.|docs/guide/hot-rows.md|
|HOT-4|A statement other than a locked write can rely on an earlier increment as a mutex, or gets 40001 or 40P01.|docs/guide/hot-rows.md|
|HOT-5|If a predecessor is in doubt for 3 s, its successors' commits get 40001 or 08007; at most 17 depend on it.|docs/guide/hot-rows.md|
|ESC-1|Eligible escrow increments share the row lock; other writes and `FOR UPDATE` wait, `FOR KEY SHARE` does not.|docs/guide/escrow.md|
|ESC-2|Increments never violate a `CHECK` (23514) or type range, and a sell-out stops at exactly zero.|docs/guide/escrow.md|
|ESC-3|A read sees exactly the increments committed by its snapshot plus its own, also after failovers and moves.|docs/guide/escrow.md|
|ESC-4|Under REPEATABLE READ, concurrent escrow changes do not fail an increment.|docs/guide/escrow.md|
|ESC-5|Setting `escrow` is transactional, and only for integer or `numeric` columns outside the primary key and distribution column.|docs/guide/escrow.md|

## Replication, failover and stopping

|Id|Promise|Source|
|-|-|-|
|REP-1|A commit needs a synced majority, and every other answer a majority's lease.|docs/reference/guarantees.md|
|REP-2|An unavailable shard gives 40001 within 3 s, or at once without a majority; a logged commit or vote gives 08007.|docs/reference/guarantees.md|
|REP-3|A shard without a majority does not delay other shards.|CHANGELOG.md|
|REP-4|A worker that is dead or unreachable from the coordinators loses its primaries; a slow one, or one with a hung disk, within 3 s.|docs/reference/guarantees.md|
|REP-5|Primaries return to a worker that has been caught up for 3 s, and abort no transaction.|docs/internals/moves.md|
|REP-6|Traffic continues without controllers or etcd; a standby replaces the leader within about 1 s.|docs/operations/failures.md|
|REP-7|After etcd is restored or emptied, the placement is recovered from the workers.|docs/operations/failures.md|
|REP-8|After a failed sync or corruption a worker exits without acknowledging; after corruption or EIO it copies its shards again.|docs/reference/guarantees.md|
|REP-9|After SIGTERM a worker hands over primaries and a coordinator ends idle sessions with 57P01, within 10 s.|docs/operations/failures.md|
|REP-10|A hung node exits with 1, 20 s after SIGTERM, 10 s after SIGINT or 1 s after a second signal.|docs/operations/failures.md|
|REP-11|A cleanly stopped worker counts toward a majority at once if the controller has kept leading.|docs/operations/failures.md|
|REP-12|Restarting workers one at a time, with `admin wait` after each, causes no client error.|docs/internals/moves.md|
|REP-13|Abandoning one of three workers loses nothing; `abandon` refuses a running worker or a last replica; an abandoned directory stays unchanged.|docs/operations/failures.md|
|REP-14|A worker silent for `--replacement-delay` (300 s) has its replicas replaced.|docs/operations/shards.md|
|REP-15|A shard's replicas are in as many zones as possible.|docs/operations/deployment.md|
|REP-16|A coordinator that reaches no controller follows failovers and moves through the workers.|CHANGELOG.md|
|REP-17|A worker cut off from its peers stops serving after 2 s, and its shards fail over 3 s later.|docs/operations/failures.md|
|REP-18|A read is sent again if its primary fails, and gives 40001 after that shard's second failover.|docs/reference/queries.md|
|REP-19|After all workers crash, a shard serves again once all replicas are back, one of which may be empty.|docs/reference/guarantees.md|
|REP-20|Connecting to hundreds of workers, or losing many connections at once, gives no 40001.|CHANGELOG.md|

## Shard moves

|Id|Promise|Source|
|-|-|-|
|MOVE-1|`tessera_move_shard` returns when the worker is primary; if it held no replica, the old primary's is removed.|design|
|MOVE-2|Operations survive `ROLLBACK`, cancellation and the crash of any node; a shard has one move at a time.|docs/operations/shards.md|
|MOVE-3|An unknown shard or node (42704), a target below 512 MiB (53100), a down or draining target or too few workers (55000) change nothing.|docs/operations/shards.md|
|MOVE-4|A canceled move, or one whose target is down for 10 s, restores the old replicas.|docs/operations/shards.md|
|MOVE-5|A move causes only 40001 or 08007, in four listed cases; reads continue, and open writers get 30 s.|docs/internals/moves.md|
|MOVE-6|Catch-up delays a new transaction by at most 500 ms, and copies obey `--copy-mib-per-second`.|docs/internals/moves.md|
|MOVE-7|A rebalance aims for 3% of the mean and never reduces zone spread; its plan view changes nothing.|docs/operations/shards.md|
|MOVE-8|A drained worker stays empty until activated, also after a restart; removal first replaces its replicas.|docs/operations/shards.md|
|MOVE-9|The old replica deletes its data about 1 s after removal, or when its worker returns.|docs/operations/shards.md|
|MOVE-10|If a move's source dies, the shard fails over and the move continues.|docs/operations/shards.md|
|MOVE-11|A transaction prepared at cutover moves with the log and is settled by the new primary.|docs/internals/moves.md|

## Schema changes and indexes

|Id|Promise|Source|
|-|-|-|
|DDL-1|DDL on any coordinator is transactional, and commits on all shards or none.|docs/reference/schema-changes.md|
|DDL-2|The listed forms for tables, views, schemas, databases and temporary objects work; a used object gives 2BP01, a used database 55006.|docs/reference/schema-changes.md|
|DDL-3|DDL takes PostgreSQL's lock modes and waits for open readers.|CHANGELOG.md|
|DDL-4|A statement that meets concurrent DDL never applies twice.|CHANGELOG.md|
|DDL-5|Cached plans never cross databases or outlive a DDL rollback or a replaced view.|CHANGELOG.md|
|DDL-6|Views, defaults, checks and indexes keep their meaning through renames, column changes and `pg_dump`.|CHANGELOG.md|
|DDL-7|Prepared statements follow DDL, and give 0A000 if their result columns change.|docs/reference/schema-changes.md|
|DDL-8|Distributing or undistributing keeps rows, indexes and foreign keys; a failed rewrite drops its copy.|docs/reference/schema-changes.md|
|DDL-9|`create_distributed_table_concurrently` lets reads and writes continue, and changes nothing if it fails.|docs/guide/distribution.md|
|DDL-10|Temporary objects are dropped shortly after their session ends.|docs/reference/schema-changes.md|
|DDL-11|`VALIDATE CONSTRAINT`, renaming an index and changing storage parameters block no writer.|docs/reference/schema-changes.md|
|DDL-12|DDL reaches all coordinators before it is acknowledged; an unreachable one's readers get 40001 for another table or a write.|docs/reference/schema-changes.md|
|IDX-1|Any columns can be indexed, in the listed forms, and an index is never stale.|docs/reference/indexes.md|
|IDX-2|`CREATE INDEX CONCURRENTLY` blocks no writer, obeys `lock_timeout`, and leaves an invalid index if it fails.|docs/reference/indexes.md|
|IDX-3|A lookup of one unique key involves only two shards; a table can have 1,000 indexes of 32 columns.|docs/reference/indexes.md|

## Constraints

|Id|Promise|Source|
|-|-|-|
|CON-1|Unique keys, also deferrable, and `ON CONFLICT` work on any columns across shards.|docs/reference/indexes.md|
|CON-2|Rows never exchange unique keys; a deferred check waits for a transaction deleting the duplicate.|CHANGELOG.md|
|CON-3|Foreign keys join any two tables, with all five actions, `MATCH FULL`, `NOT VALID`, deferral and any cascade depth.|docs/reference/foreign-keys.md|
|CON-4|A foreign key check does not conflict with updates of the parent's other columns.|docs/reference/foreign-keys.md|
|CON-5|Foreign keys and global unique indexes follow a statement's row order.|CHANGELOG.md|

## SQL results

|Id|Promise|Source|
|-|-|-|
|SQL-1|Results and SQLSTATEs are PostgreSQL 15's, however a table is distributed.|design|
|SQL-2|Unsupported SQL, functions, operators and types give 0A000 with the construct's name.|docs/reference/sql.md|
|SQL-3|The listed statements, joins, subqueries, `WITH`, windows, grouping sets and cursors work.|docs/reference/sql.md|
|SQL-4|The listed types, casts, operators, functions, aggregates and extensions match PostgreSQL with collation `C`, in text and binary.|docs/reference/types-and-functions.md|
|SQL-5|Arrays, JSON, enums and records match PostgreSQL; arrays, `jsonb` and enums can be keys and distribution columns.|docs/reference/arrays-and-json.md|
|SQL-6|A value's shard is `((XXH3 >> 32) * shard_count) >> 32` in every table; NULL has hash 0.|docs/reference/types-and-functions.md|
|SQL-7|An `UPDATE` of the distribution column moves rows atomically.|docs/reference/sql.md|
|SQL-8|Replacing literals for the plan cache changes no result or error.|docs/reference/queries.md|
|SQL-9|The listed catalogs have PostgreSQL 15's columns and type OIDs; others give 0A000.|docs/reference/catalogs.md|
|SQL-10|Each case under "Fixed results" and "SQL" holds.|CHANGELOG.md|
|SQL-11|A table that is never distributed works normally; `create_distributed_table` and `create_reference_table` keep existing rows.|design|
|SQL-12|Equality on the distribution column reads one shard, and colocated joins run on the workers.|docs/reference/sql.md|
|SQL-13|Statistics are automatic, take no lock and delay a statement by at most 200 ms.|docs/reference/queries.md|

## Protocol, drivers and COPY

|Id|Promise|Source|
|-|-|-|
|PRO-1|Both protocols behave as in PostgreSQL 15; one Query, or all messages up to Sync, is one transaction.|docs/reference/sessions.md|
|PRO-2|Grouping a pipeline's statements does not change their results.|docs/internals/transactions.md|
|PRO-3|The listed settings and timeouts work, a rollback undoes `SET`, and an unknown name gives 42704.|docs/reference/sessions.md|
|PRO-4|Any PostgreSQL 15 driver connects; the listed drivers, ORMs and tools give PostgreSQL's output.|docs/guide/clients.md|
|PRO-5|Sessions of any coordinator can be canceled or terminated, and snapshots exported.|docs/reference/catalogs.md|
|COPY-1|`COPY` streams text, CSV and binary with the listed options, and loads all rows or none.|docs/reference/sessions.md|
|COPY-2|A `COPY` error names the line that PostgreSQL reports.|docs/reference/sessions.md|
|COPY-3|`COPY TO (SHARD n)` reads one shard in key order.|docs/reference/sql.md|

## Backup, restore and check

|Id|Promise|Source|
|-|-|-|
|BAK-1|A backup has each database's rows at one snapshot, despite writes, moves and failovers.|docs/operations/backup.md|
|BAK-2|It keeps roles, schema, privileges, distribution, escrow and sequences, with directory mode 0700.|docs/operations/backup.md|
|BAK-3|Full and incremental backups restore into any cluster size, each file exactly once despite worker failures.|docs/operations/backup.md|
|BAK-4|Restore refuses a damaged or incomplete backup by file name, and a nonempty cluster; `--verify-only` needs no cluster.|docs/operations/backup.md|
|BAK-5|`tessera check` takes no locks and exits with 1 for differing replicas or misplaced rows (XX001) or wrong indexes (XX002).|docs/operations/backup.md|
|BAK-6|`pg_dump` reads one snapshot, also with `--jobs`, saves distribution and escrow, and restores to and from PostgreSQL.|docs/guide/clients.md|

## Upgrade and stored data

|Id|Promise|Source|
|-|-|-|
|UPG-1|Every release opens the data of all earlier ones.|docs/operations/installation.md|
|UPG-2|The listed steps upgrade 0.1, and `cluster start` adds TLS by itself.|CHANGELOG.md|
|UPG-3|A torn last log frame is dropped; after other corruption a worker serves nothing from its files, and deletes them only once all shards serve without it.|docs/internals/replication.md|

## Security

|Id|Promise|Source|
|-|-|-|
|SEC-1|Clients log in with SCRAM-SHA-256; a remote login without TLS gets 28000.|docs/operations/security.md|
|SEC-2|Nodes and etcd accept only their cluster's certificates; a node refuses an expired one or a key that others can read.|docs/operations/security.md|
|SEC-3|Without `--tls-dir` or `--insecure`, a node accepts only loopback addresses.|docs/operations/security.md|
|SEC-4|Roles and privileges follow PostgreSQL 15, and a change applies to the next statement on every coordinator.|docs/operations/security.md|
|SEC-5|Only superusers move shards or change nodes, owners distribute tables, and `pg_signal_backend` members resolve transactions.|docs/operations/security.md|
|SEC-6|Other roles' statements need `pg_read_all_stats`, and row keys in views need read privilege.|docs/operations/monitoring.md|
|SEC-7|The console needs HTTPS remotely, allows 10 failed logins and then one per 6 s, and ends logins after 12 h, 30 idle minutes or a password or `LOGIN` change.|docs/operations/security.md|
|SEC-8|`/health` and `/metrics` have no user data; the slow-query log has no constants, parameters or passwords.|docs/operations/monitoring.md|
|SEC-9|The bootstrap superuser can log in while shards are unavailable.|docs/operations/security.md|
|SEC-10|Views use their owner's privileges, or the caller's with `security_invoker`.|docs/operations/security.md|
|SEC-11|Only members of a session's role or of `pg_signal_backend` can cancel it, and only superusers a superuser's.|docs/operations/security.md|
|SEC-12|A password file must be closed to other users, and the generated one has mode 0600.|docs/operations/deployment.md|

## Memory, disk and limits

|Id|Promise|Source|
|-|-|-|
|MEM-1|`--memory-mib` (at least 256) bounds a node's resident set; statements spill or get 53200.|docs/operations/memory.md|
|MEM-2|Transactions, `COPY`, rewrites, index builds and pending key checks are not limited by memory.|CHANGELOG.md|
|MEM-3|Temporary files end with their statement, leave 1 GiB free (53100) and obey `temp_file_limit` (53400).|docs/reference/queries.md|
|MEM-4|After 1 s in an overload queue, a new transaction gets 40001.|docs/internals/transactions.md|
|MEM-5|Sorts, aggregates, hash joins and cursors spill past `work_mem` (256MB); what cannot spill gets 53200, at most at 2 GiB.|docs/reference/queries.md|
|MEM-6|Long statements keep at least 3% of an event loop (writes a quarter of that), and can be canceled between function calls.|docs/reference/queries.md|
|DISK-1|Garbage is freed within about 2 minutes when idle and 6 when busy, a dropped table within seconds; `VACUUM` takes no lock.|docs/operations/disk-space.md|
|DISK-2|With one full replica a shard works; with two, writes get 53100 but reads, `DELETE`, `TRUNCATE`, `DROP` and `VACUUM` work.|docs/operations/disk-space.md|
|DISK-3|A worker does not exit on a full disk, and writes resume by themselves.|docs/operations/disk-space.md|
|DISK-4|A worker's log takes at most about 1 GiB, and `VACUUM FULL` removes all garbage on every replica.|docs/operations/disk-space.md|
|LIM-1|Limits: nesting 1,000 (54001), 128 `FROM` items (54000), 1,600 columns and 1,664 outputs (54011), 100 arguments (54023), 65,535 parameters (42P02).|docs/reference/sql.md|
|LIM-2|Limits: 256 MiB per value and 10,000 enum labels (54000), JSON nesting 1,000 (54001).|docs/reference/arrays-and-json.md|
|LIM-3|Limits: 20,000 sessions (53300), 60 s and 10,000 bytes (08P01) before login, 256 MiB messages and 10,000 roles (54000).|docs/operations/security.md|

## Command line, installation, console and monitoring

|Id|Promise|Source|
|-|-|-|
|CLI-1|`make demo` and `make test` work on a fresh Debian 12; `make build` leaves `build/release/tessera`.|design|
|CLI-2|`cluster start` returns when writes are accepted; run again, it starts stopped nodes and adds workers; clusters with different ports coexist.|design|
|CLI-3|A failed `start` names the cause and stops its processes; other changes of recorded settings are refused.|docs/operations/deployment.md|
|CLI-4|`status --json` has the stated fields, and `env` prints a port that reaches any running coordinator.|docs/operations/deployment.md|
|CLI-5|Flags override the TOML file; an unknown key, a locked directory or another cluster's node is refused.|docs/operations/deployment.md|
|CLI-6|Nodes start in any order, and a second process with a name replaces the first.|docs/operations/deployment.md|
|CLI-7|`make deb` builds a package with systemd units that starts nothing.|docs/operations/installation.md|
|CLI-8|`tessera bench` exits with 0 only if its audits are exact and no error was unexpected.|docs/reference/bench.md|
|CLI-9|`cluster start` accepts 1 to 8,192 shards and 1 to 7 replicas, and replaces an etcd member that lost its data.|docs/operations/deployment.md, docs/operations/failures.md|
|CLI-10|`admin wait` returns when every shard accepts writes and every replica has caught up.|docs/operations/shards.md|
|MON-1|Every node serves `/health` and the listed Prometheus metrics, and logs one JSON object per line.|docs/operations/monitoring.md|
|MON-2|The listed `tessera_` and `pg_` views cover the whole cluster from any coordinator.|docs/operations/monitoring.md|
|MON-3|The console shows only what its role can query, and only a superuser moves shards there.|docs/operations/monitoring.md|
|MON-4|`pg_stat_statements` counts successful statements without constants; those of 1 s or more are logged.|docs/operations/monitoring.md|
|MON-5|`tessera_progress` lists each running `COPY`, index build, rewrite and distribution.|docs/operations/monitoring.md|

## Stated assumptions

- docs/reference/guarantees.md: Disks keep what they synced, and a shard with three replicas loses at most one disk until it has caught up. Monotonic clocks run during pauses, at rates within 10%; machines are not suspended. etcd keeps its data on a majority. TCP delivers in order and once. Certificate holders follow the protocol.
- docs/internals/replication.md: An etcd restore takes over 2 s. An old disk is an image of the whole directory. A shard whose replicas all have empty logs is new.
- docs/operations/failures.md: Abandoned machines are off. Existing workers start before new ones after etcd is lost. At most 2,000 nodes.
- Workers have equal budgets (docs/operations/memory.md), and nodes equal `tzdata` (docs/reference/types-and-functions.md).

## Exceptions in the documents

Lost data and verdicts:

- X1 (P1, P3): Abandoning two workers loses commits and can leave a transaction partly applied; any abandonment turns `aborted` into NULL. Starting several empty workers under old names can lose commits without a record. docs/operations/failures.md
- X2 (P3): Retention runs during outages and on wall clocks, so a lookup can give NULL and an open transaction 40001. docs/reference/guarantees.md
- X3 (P3): Roles without `pg_signal_backend` cannot force a verdict, and must poll past `in progress`. docs/guide/retries.md
- X4 (TX-1): Any error can follow commits of a `CONCURRENTLY` operation (docs/reference/guarantees.md); moves continue after errors (docs/operations/shards.md).
- X5 (P7): `--replicas` can be 1 (docs/operations/deployment.md). Backups have one snapshot per database, no statuses and no point-in-time recovery (docs/operations/backup.md).

Unavailability and hangs:

- X6 (P3, P7): After a power failure or `cluster stop`, a shard needs all of its replicas; so does one with one replica down and one not caught up. docs/operations/failures.md
- X7 (F1): An interrupted parallel commit keeps rows locked until all of its shards are available. A restarted coordinator needs shard 0 to write. Without controllers or etcd nothing fails over. A paused coordinator's snapshots can give 72000. docs/reference/guarantees.md
- X8 (P5): Only a lost majority refuses. Two hung disks, or a worker that one coordinator cannot reach, cause no failover, and at most a quarter of the workers are suspected, despite REP-4. docs/internals/replication.md
- X9: Without a timeout: writes on a disk with no byte left (docs/operations/disk-space.md), compaction stalls (docs/internals/transactions.md), concurrent index operations on an unavailable shard (docs/reference/indexes.md), a drain without a target (docs/operations/shards.md), planning (docs/reference/queries.md).
- X10 (LOCK-1): `NOWAIT` and `lock_timeout` take up to 200 ms and do not end a snapshot round. An unreachable coordinator makes `LOCK TABLE` give 40001. docs/reference/locks.md
- X11 (P4): A move can wait 30 s, abort writers, or give 08007 (docs/internals/moves.md); it aborts large transactions (docs/operations/memory.md). No process test times the pause (docs/reference/guarantees.md).

Results that differ from PostgreSQL:

- X12 (ISO-1): READ COMMITTED gives 40001 after a lock wait with a correlated subquery, session function or outer join, after about 500 key changes (one after a failover or move), and for a moved row. docs/reference/sql.md
- X13 (ISO-1, P2): Speculation, on by default, can give 40001 or 40P01, makes `NOWAIT` and `SKIP LOCKED` wait 1 s, and is no mutex for outside work. An `UPDATE` can return before its predecessor is durable. docs/guide/hot-rows.md
- X14: Escrow increments are no mutex and depart from snapshot isolation (docs/guide/escrow.md). SERIALIZABLE fails on any changed read (docs/reference/serializable.md).
- X15: Two DDL cases give 40P01; two sessions can briefly hold one session-level advisory lock, and sequences are not protected from that. docs/reference/locks.md
- X16: Rows that `LIMIT` discards can raise errors; constant and cursor errors come at other times; violations wait for row locks. docs/reference/sql.md
- X17: Key order decides whether `SET u = u + 1` or a cascade succeeds, and which error is named. docs/reference/indexes.md, docs/reference/foreign-keys.md
- X18: Float aggregates depend on sharding, text sorts by bytes, some malformed dates are accepted, and citext `string_agg` orders differently. docs/reference/types-and-functions.md
- X19: DDL gives readers and older snapshots 40001 or 0A000; an unreachable coordinator keeps names and sequence ranges for 1 s, and a dead one its temporary tables. docs/reference/schema-changes.md
- X20 (TX-5): `tessera_next_xact_id` skips read-only transactions; sequences have gaps and no order across sessions. docs/reference/sessions.md
- X21 (SQL-1): Functions, triggers, `MERGE`, partitioning and more give 0A000 (docs/reference/sql.md). Catalogs (docs/reference/catalogs.md) and records, enums and JSON (docs/reference/arrays-and-json.md) have listed differences. Reference tables have one shard, unlike in Citus (docs/guide/migration.md).

Security and memory:

- X22: Any certificate gives full access, with no revocation. Without `--tls-dir` every local user has full access. Loopback traffic is unencrypted, and `--insecure` lifts the TLS requirement. A revoked privilege lasts 1 s on a cut-off coordinator. Without shard 0, statements with uncached privileges get 40001. docs/operations/security.md
- X23: Backups are unencrypted (docs/operations/backup.md); every role can raise `temp_file_limit` (docs/reference/queries.md); 0.1 ignored `GRANT` and had a non-cryptographic `gen_random_uuid` (CHANGELOG.md).
- X24 (MEM-1, MEM-2): Large values, connections and followers can exceed the budget; large keys and exchanged keys give 53200 (docs/operations/memory.md). Moved rows stay in memory (docs/reference/sql.md).

Contradictions:

- X25: Looking up a reserved id aborts it (docs/reference/sessions.md), or does not (CHANGELOG.md).
- X26: Id blocks come from the controller (docs/internals/transactions.md), or from shard 0 (docs/reference/guarantees.md).
- X27: `pg_dump` omits distribution (docs/reference/schema-changes.md, "Tables"), or saves it (docs/guide/clients.md).
- X28: `EXPLAIN` has only `TEXT` (docs/reference/queries.md), or also `JSON` (docs/reference/sql.md).
- X29: A short integer range reads all shards (docs/reference/sql.md), or only its own (CHANGELOG.md).
- X30: Deferrable unique keys stay in memory (docs/reference/schema-changes.md), or do not (MEM-2).
- X31: A move gives only 40001 or 08007 (MOVE-5), or also 57P01 (docs/reference/locks.md).
- X32: Lock-free SERIALIZABLE never fails (ISO-3), or gets 40001 after DDL (docs/reference/schema-changes.md).
- X33: Multi-row statements give no 40P01 (LOCK-4), or can (docs/internals/transactions.md).
- X34: A worker has 2 concurrent moves, or 32 small ones (docs/operations/shards.md), or 8 (docs/internals/moves.md).
- X35: `FREEZE` has no effect (docs/reference/sessions.md), or can fail (CHANGELOG.md).
- X36: Collations other than `C` give 0A000 (docs/reference/indexes.md), or three more work (docs/reference/types-and-functions.md).
- X37: Unlisted catalogs give 0A000 (SQL-9), yet `pg_shadow` and `pg_auth_members` exist (docs/operations/security.md).
- X38: `NOWAIT` waits up to 200 ms (docs/reference/locks.md), or 1 s (docs/guide/hot-rows.md).
- X39: Joins that are not colocated run on a coordinator (README.md), or can be broadcast (docs/reference/reference-tables.md).
