# Promises

This file records what Tessera promised at commit 24bb7f74 (release 0.4). Tests and bug reports cite its ids. A source is a document at that commit, without its
directory and `.md`, or the original requirements, which are not in the repository. The [known issues](../docs/known-issues.md) say which promises are broken today.

## Requirements and main guarantees

|Id|Promise|Source|
|-|-|-|
|P1|An acknowledged commit is durable and atomic: every shard shows all of its writes or none, after any crashes and restarts.|requirements|
|P2|A query never sees part of a multi-shard transaction; it waits on undecided rows instead of returning them.|requirements|
|P3|A client that got no answer can look up its transaction id and get a final verdict, committed or aborted, within 30 s of the cluster being reachable.|requirements|
|P4|Shard moves never lose or duplicate rows; during cutover, writes may pause up to 2 s or fail with a retryable error, but are never silently dropped.|requirements|
|P5|When a worker is unreachable, its shards refuse writes instead of accepting writes they cannot commit safely.|requirements|
|P6|A statement sees every commit acknowledged before its snapshot, through any coordinator, if clock rates are steady (E6).|guarantees|
|P7|Losing one machine with its disk loses nothing; an old or empty disk counts in no takeover until it has caught up.|guarantees|
|F1|Recovery decides each of 3,000 transactions that a crashed coordinator left prepared, which frees their row locks.|requirements|
|F2|Catch-up converges for a moved shard taking 8,000 writes/s, and stale routing never reaches the old copy.|requirements|
|F3|Cross-shard lock cycles do not collapse throughput.|requirements|
|BR-1|The system is C++, shared-nothing, and runs hundreds of node processes on one machine.|requirements|
|BR-2|It serves 50,000 transactions/s, 20% of them on several shards, on 2,048 shards and 40 workers, while shards move.|requirements|

## Commit, verdicts and transaction ids

|Id|Promise|Source|
|-|-|-|
|TX-1|40001 and 40P01 mean no commit, and an unknown outcome is 08007 with the id; other errors follow a commit only with `CONCURRENTLY` or a routine's `COMMIT`.|guarantees|
|TX-2|Transaction ids are never reused, however often etcd is restored or lost.|CHANGELOG|
|TX-3|`pg_xact_status` on any coordinator gives `committed`, `aborted`, `in progress`, or NULL after 24 h.|sessions|
|TX-4|`tessera_resolve_xact` returns `committed`, or makes a commit impossible and returns `aborted`.|retries|
|TX-5|After `tessera_next_xact_id`, the session's next write commits under that id or not at all; an error, `DISCARD ALL` or `RESET ALL` makes it `aborted`.|retries|
|TX-6|Looking up a reserved id aborts its transaction only before that has started.|sessions|
|TX-7|`run_exactly_once` commits once despite killed or paused coordinators, half-open connections, PgBouncer and interrupted lookups.|retries|
|TX-8|A commit waits for durability at any `synchronous_commit`, and no timeout interrupts it.|sessions|
|TX-9|Deferred checks and `ON COMMIT` actions precede the commit.|CHANGELOG|
|TX-10|No crash or rollback repeats a sequence value, and each session's values are in order.|sessions|
|TX-11|Savepoints cover writes, locks, DDL and `SET`; a failed block answers 25P02.|sessions|
|TX-12|A coordinator's unprepared transactions lose their locks when it exits or is silent for 3 s.|transactions|
|TX-13|An id that has yet to be assigned gives 22023, or 40001 while one of the shards 0 to 7 is unavailable.|sessions|
|TX-14|A coordinator's prepared transactions are settled without it.|guarantees|
|TX-15|`setval` and `DROP SEQUENCE` discard reserved ranges on all coordinators; `ALTER SEQUENCE` is transactional.|sessions|
|TX-16|After a shard loses its primary, `ROLLBACK TO` or `COMMIT` of a transaction with locks there gives 40001.|sessions|
|TX-17|An outage of a shard does not use up the 24 h of its statuses, and a transaction of that age commits on all shards or none.|guarantees, CHANGELOG|
|TX-18|`statement_timeout` and cancel requests end a status lookup; `aborted` releases all locks of the transaction.|CHANGELOG, transactions|
|ID-1|A coordinator can assign ids while any one of the shards 0 to 7 is available.|guarantees|
|ID-2|An id outside every reserved range gets no verdict; an id of another cluster gives NULL or 22023 (but see E5).|guarantees|
|ID-3|After `tessera restore` or `tessera_skip_xact_ids`, the source's ids give NULL and are never assigned again.|backup|

## Time leases and snapshots

|Id|Promise|Source|
|-|-|-|
|TIME-1|With or without time leases, and with any wall clocks, a snapshot never has a commit without those acknowledged before that one began.|guarantees, transactions|
|TIME-2|Under a lease, no acknowledgement, read, error, advisory lock or status lookup reveals a commit that a later snapshot can miss.|transactions|
|TIME-3|Leases start at five snapshots per second on an event loop and end 6 s later; snapshots then need no message (`snapshots_total`).|transactions|
|TIME-4|No statement waits for the time server; its loss, a failover, a move or a changed set of workers keeps P6.|transactions|
|TIME-5|A steady clock rate error, and a suspension of 1 s or more, are harmless.|guarantees|
|TIME-6|A detected rate change is logged and counted, and snapshots ignore that clock until it has been stable for 8 s.|guarantees|
|TIME-7|With `tessera.clock_snapshots = off`, P6 does not depend on the 0.1% assumption; no other promise ever does.|guarantees|
|TIME-8|A REPEATABLE READ transaction can start while shards are unavailable; snapshot rounds give 40001 after 30 s.|transactions|

## Isolation and locks

|Id|Promise|Source|
|-|-|-|
|ISO-1|Under READ COMMITTED, a statement that waited for a row has PostgreSQL's result or that of one later snapshot; it gives 40001 only in the cases of E17.|locks|
|ISO-2|REPEATABLE READ is cluster-wide snapshot isolation.|guarantees|
|ISO-3|SERIALIZABLE transactions are serializable on any shards, including reads before `ROLLBACK TO`; one without locks never fails because of others.|serializable|
|ISO-4|Versions stay while a live node's snapshot needs them; a read below the horizon gives 72000.|transactions|
|ISO-5|A cursor reads the snapshot of its `DECLARE`; `FOR UPDATE` locks only the rows that a cursor, `LIMIT` or `Execute` fetches.|CHANGELOG|
|ISO-6|A deleted and reinserted row is a new row for waiters and snapshots.|CHANGELOG|
|ISO-7|SERIALIZABLE gives 40001 for a duplicate of a key that it read as absent.|CHANGELOG|
|ISO-8|Row locks and foreign key checks follow key changes and recognize reinserted keys after any number of changes, spills, moves and failovers.|CHANGELOG|
|ISO-9|A REPEATABLE READ transaction gets 40001 from a table created, truncated or rewritten after its snapshot.|schema-changes|
|LOCK-1|All locks are cluster-wide, obey `lock_timeout` and take part in deadlock detection.|locks|
|LOCK-2|Row locks conflict as tabulated, and `LOCK TABLE` has PostgreSQL's eight modes and `NOWAIT`.|locks|
|LOCK-3|A deadlock's youngest member gets 40P01, unless a member can be undone and run again; DDL is the victim only if the cycle has nothing else.|transactions|
|LOCK-4|Multi-row statements on the same rows, and waits that queue reordering resolves, give no 40P01.|CHANGELOG|
|LOCK-5|`NOWAIT`, `SKIP LOCKED` and `pg_try_` functions find no locks of an acknowledged commit, rollback or error.|CHANGELOG|
|LOCK-6|`NOWAIT` and `lock_timeout` end the wait for a row whose commit is in doubt, also by a global unique key while a coordinator hangs.|CHANGELOG|
|LOCK-7|A READ COMMITTED statement that waited for a table lock sees the holder's commit.|locks|
|LOCK-8|A transaction that lost a table or advisory lock gets 40001 before it returns rows or commits a write.|CHANGELOG|
|LOCK-9|Advisory locks end with their client or coordinator; a lost session-level lock gives 57P01.|locks|
|LOCK-10|A session that lost a session-level advisory lock reads and commits nothing.|guarantees|
|LOCK-11|Advisory locks exclude across coordinators; a session can hold 16,384 (54000).|locks|
|LOCK-12|`ACCESS EXCLUSIVE` waits for readers on all coordinators and blocks later ones; `LOCK TABLE` gives 40001 if one is silent for 5 s.|locks|
|LOCK-13|An `INSERT` waits for the open writer of a conflicting row before 23505; `ON CONFLICT DO UPDATE` of a key column takes the `UPDATE` lock.|locks|
|LOCK-14|A statement that waited for a table lock uses the names, definitions, privileges and sequence positions that the holder committed.|locks|

## Hot rows and escrow

|Id|Promise|Source|
|-|-|-|
|HOT-1|Speculative increments give only results that PostgreSQL could give; an interactive transaction speculates only with `speculative_increments = true`.|hot-rows|
|HOT-2|After early release, a successor sees all of its predecessor's writes, commits after it, and gets 40001 if it aborts.|hot-rows|
|HOT-3|A row's waiter is directly overtaken at most 8 times, apart from the waiting increments that follow each exclusive holder, undecided increments, and requests in a cycle.|hot-rows|
|HOT-4|A statement other than a locked write can rely on an earlier increment as a mutex, or gets 40001 or 40P01.|hot-rows|
|HOT-5|If a predecessor is in doubt for 3 s, its successors' commits get 40001 or 08007; at most 17 depend on it.|hot-rows|
|HOT-6|On a default table, after an `UPDATE` has returned, every statement that any session starts sees the commit of the row's previous writer.|hot-rows|
|HOT-7|An answer that depends on a provisional version (`RETURNING`, a rejecting filter, an error), and any other reader or lock, waits for its outcome.|hot-rows|
|HOT-8|An autocommit `CALL`, `DO` or `SELECT f()`, and a query or pipeline with its `COMMIT`, speculate on default tables.|hot-rows|
|HOT-9|If such a transaction runs again (other statement, deadlock, lock probe), it takes effect once, and the client gets only the last run's results.|hot-rows|
|HOT-10|Increments in triggers, `WITH` or nested functions, or after a notice, savepoint, cursor, `SET` or reserved id, take the exclusive lock.|hot-rows|
|HOT-11|Speculation never violates a `CHECK` or a `WHERE` guard, so a sell-out stops exactly.|hot-rows|
|ESC-1|Eligible escrow increments share the row lock; other writes and `FOR UPDATE` wait, `FOR KEY SHARE` does not.|escrow|
|ESC-2|Increments never violate a `CHECK` (23514) or type range, and a sell-out stops at exactly zero.|escrow|
|ESC-3|A read sees exactly the increments committed by its snapshot plus its own, also after failovers and moves.|escrow|
|ESC-4|Under REPEATABLE READ, concurrent escrow changes do not fail an increment.|escrow|
|ESC-5|Setting `escrow` is transactional, and only for integer or `numeric` columns outside the primary key and distribution column.|escrow|

## Replication, failover and stopping

|Id|Promise|Source|
|-|-|-|
|REP-1|A commit needs a synced majority, and every other answer a majority's lease.|guarantees|
|REP-2|An unavailable shard gives 40001 within 3 s, or at once without a majority; a logged commit or vote gives 08007.|guarantees|
|REP-3|A shard without a majority does not delay other shards.|CHANGELOG|
|REP-4|A worker that is dead, stopped most of the time or unreachable from the coordinators loses its primaries; a slow one, or one whose syncs or reads hang, within 3 s.|guarantees|
|REP-5|Primaries return to a worker that has been caught up for 3 s, and abort no transaction.|moves|
|REP-6|Traffic continues without controllers or etcd; a standby replaces the leader within about 1 s.|failures|
|REP-7|After etcd is restored or emptied, the placement is recovered from the workers; no epoch has two primaries, and abandoned workers bring back no old state.|failures, CHANGELOG|
|REP-8|After a failed sync or corruption a worker exits without acknowledging; after corruption or EIO it copies its shards again.|guarantees|
|REP-9|After SIGTERM a worker hands over primaries and a coordinator ends idle sessions with 57P01, within 10 s.|failures|
|REP-10|A hung node exits with 1, 20 s after SIGTERM, 10 s after SIGINT or 1 s after a second signal.|failures|
|REP-11|A cleanly stopped worker counts toward a majority at once if the controller has kept leading.|failures|
|REP-12|Restarting workers one at a time, with `admin wait` after each, causes no client error if overlapping writers last under 1.4 s.|moves|
|REP-13|Abandoning one of three workers loses nothing; `abandon` waits for 20 s of silence and refuses a last replica and one that lacks a schema change; if forced, each table has its older rows or gives 55000; an abandoned directory stays unchanged.|failures|
|REP-14|A worker silent for `--replacement-delay` (300 s) has its replicas replaced.|shards|
|REP-15|A shard's replicas are in as many zones as possible.|deployment|
|REP-16|A coordinator that reaches no controller follows failovers and moves through the workers.|CHANGELOG|
|REP-17|A worker cut off from its peers stops serving after 2 s, and its shards fail over 3 s later.|failures|
|REP-18|A read is sent again if its primary fails, and gives 40001 after that shard's second failover.|queries|
|REP-19|After all workers reboot, a shard serves again once all replicas are back, one of which may be empty.|guarantees|
|REP-20|Connecting to hundreds of workers, or losing many connections at once, gives no 40001.|CHANGELOG|
|REP-21|A worker that crashes and restarts without a reboot counts toward majorities at once, if the leading controller has outlasted it.|failures, guarantees|
|REP-22|A restart proof never admits a shorter, older or other log.|replication|
|REP-23|A shard refuses if most of its workers start with empty or outdated directories, file copies or block images, also right after creation.|failures, CHANGELOG|
|REP-24|An unconfirmed shard neither fails over nor moves, but its primary keeps serving; a majority that was never 16 s without a leader confirms it.|failures|
|REP-25|Open transactions and their locks move with a primary that returns to its worker.|failures|
|REP-26|A removed or replaced node exits with 3; such a coordinator returns no rows and commits nothing.|installation, schema-changes|

## Shard moves, balancing and zones

|Id|Promise|Source|
|-|-|-|
|MOVE-1|`tessera_move_shard` returns when the worker is primary; if it held no replica, one is removed, and the zone spread stays.|shards|
|MOVE-2|Operations survive `ROLLBACK`, cancellation and the crash of any node; a shard has one move at a time.|shards|
|MOVE-3|An unknown shard or node (42704), a target below 512 MiB (53100), a down or draining target or too few workers (55000) change nothing.|shards|
|MOVE-4|A canceled move, or one whose target is down for 10 s, restores the old replicas.|shards|
|MOVE-5|A move causes only 40001 or 08007, in four listed cases, or 57P01 for a session's advisory lock; reads continue, and open writers get 30 s.|moves|
|MOVE-6|Catch-up delays a new transaction by at most 500 ms, and copies obey `--copy-mib-per-second`.|moves|
|MOVE-7|A rebalance aims for 3% of the mean and never reduces zone spread; its plan view changes nothing.|shards|
|MOVE-8|A drained worker stays empty until activated, also after a restart; removal first replaces its replicas.|shards|
|MOVE-9|The old replica deletes its data about 1 s after removal, or when its worker returns.|shards|
|MOVE-10|If a move's source dies, the shard fails over and the move continues.|shards|
|MOVE-11|A transaction prepared at cutover moves with the log and is settled by the new primary.|moves|
|BAL-1|After a minute, a hot worker (30% busy, 1.5 times the mean rate, 300 requests/s) gives up primaries until it is within 10% of the mean.|shards|
|BAL-2|A worker at 80% of its space gives followers to workers that stay below 70%, if one has twice its free space.|shards|
|BAL-3|Automatic balancing aborts no transaction.|shards|
|BAL-4|It leaves a manually moved shard for an hour, and plans nothing beside another move, for one hot shard or to fill new workers.|shards|
|BAL-5|`tessera_pause_balancing` cancels its moves and lasts through restarts until resumed.|shards|
|ZONE-1|Once a returning or new zone's worker has run for 5 s, replicas move there without a command; `admin wait` fails until then.|shards|
|ZONE-2|A canceled `zone spread` move starts again, `cancel-all` spares it, and drained workers stay empty.|shards|

## Schema changes and indexes

|Id|Promise|Source|
|-|-|-|
|DDL-1|DDL on any coordinator is transactional, and commits on all shards or none.|schema-changes|
|DDL-2|The listed forms for tables, views, schemas, databases and temporary objects work; a used object gives 2BP01, a used database 55006.|schema-changes|
|DDL-3|DDL takes PostgreSQL's lock modes and waits for open readers.|CHANGELOG|
|DDL-4|A statement that meets concurrent DDL never applies twice.|CHANGELOG|
|DDL-5|Cached plans never cross databases or outlive a DDL rollback or a replaced view.|CHANGELOG|
|DDL-6|Views, defaults, checks and indexes keep their meaning through renames, column changes and `pg_dump`.|CHANGELOG|
|DDL-7|Prepared statements follow DDL, and give 0A000 if their result columns change.|schema-changes|
|DDL-8|Distributing or undistributing keeps rows, indexes and foreign keys; a failed rewrite drops its copy.|schema-changes|
|DDL-9|`create_distributed_table_concurrently` lets reads and writes continue, and changes nothing if it fails.|distribution|
|DDL-10|Temporary objects are dropped shortly after their session ends.|schema-changes|
|DDL-11|`VALIDATE CONSTRAINT`, renaming an index and changing storage parameters block no writer.|schema-changes|
|DDL-12|DDL reaches all coordinators before it is acknowledged; an unreachable one's readers get 40001 for another table or a write.|schema-changes|
|DDL-13|Renames lock no dependent table or view, and `CREATE VIEW` blocks no `GRANT` or `CREATE INDEX`.|CHANGELOG|
|IDX-1|Any columns can be indexed, in the listed forms, and an index is never stale.|indexes|
|IDX-2|`CREATE INDEX CONCURRENTLY` blocks no writer, obeys `lock_timeout`, and leaves an invalid index if it fails.|indexes|
|IDX-3|A lookup of one unique key involves only two shards; a table can have 1,000 indexes of 32 columns.|indexes|

## Constraints

|Id|Promise|Source|
|-|-|-|
|CON-1|Unique keys, also deferrable, and `ON CONFLICT` work on any columns across shards.|indexes|
|CON-2|Rows never exchange unique keys; a deferred check waits for a transaction deleting the duplicate.|CHANGELOG|
|CON-3|Foreign keys join any two tables, with all five actions, `MATCH FULL`, `NOT VALID`, deferral and any cascade depth.|foreign-keys|
|CON-4|A foreign key check does not conflict with updates of the parent's other columns.|foreign-keys|
|CON-5|Foreign keys and global unique indexes follow a statement's row order.|CHANGELOG|

## SQL results

|Id|Promise|Source|
|-|-|-|
|SQL-1|Results and SQLSTATEs are PostgreSQL 15's, however a table is distributed, apart from the listed differences.|sql, distribution|
|SQL-2|Unsupported SQL, functions, operators and types give 0A000 with the construct's name.|sql|
|SQL-3|The listed statements, joins, subqueries, `WITH`, windows, grouping sets and cursors work.|sql|
|SQL-4|The listed types, casts, operators, functions, aggregates and extensions match PostgreSQL with collation `C`, in text and binary.|types-and-functions|
|SQL-5|Arrays, JSON, enums and records match PostgreSQL; arrays, `jsonb` and enums can be keys and distribution columns.|arrays-and-json|
|SQL-6|A value's shard is `((XXH3 >> 32) * shard_count) >> 32` in every table; NULL has hash 0.|types-and-functions|
|SQL-7|An `UPDATE` of the distribution column moves rows atomically.|sql|
|SQL-8|Replacing literals for the plan cache changes no result or error.|queries|
|SQL-9|The listed catalogs have PostgreSQL 15's columns and type OIDs; others give 0A000.|catalogs|
|SQL-10|Each case under "Fixed results", "SQL", "Fixes", "Lost commits and wrong results" and "Other fixes" holds.|CHANGELOG|
|SQL-11|A table that is never distributed works normally; `create_distributed_table` and `create_reference_table` keep existing rows.|schema-changes, reference-tables|
|SQL-12|Equality on the distribution column reads one shard, and colocated joins run on the workers.|sql|
|SQL-13|Statistics are automatic, take no lock and delay a statement by at most 200 ms.|queries|

## Ordered reads and side effects

|Id|Promise|Source|
|-|-|-|
|ORD-1|`ORDER BY ... LIMIT` reads only the start of an index on its first keys, in either direction, also with further keys, `WITH TIES`, `DISTINCT [ON]`, `GROUP BY` and `UNION`.|queries|
|ORD-2|Keyset pages, `min`, `max`, and joins with `ORDER BY ... LIMIT` read few rows, and omit no row or tie.|queries|
|ORD-3|An ordered cursor starts from an index and keeps its snapshot and order, also past 30,000 rows.|queries|
|ORD-4|Filters, joins, `EXISTS` and `IN` keep the order of a sorted subquery, function, `VALUES` or recursive query at any size.|queries|
|ORD-5|Calls with side effects run row by row, in index order, after other conditions, and stop at `LIMIT`: `pg_try_advisory_lock(id) ORDER BY id LIMIT 1` takes one lock.|queries|
|ORD-6|A partly fetched read continues after a failover without repeating or skipping rows, or gives 40001.|queries|

## DO blocks, procedures, functions and aggregates

|Id|Promise|Source|
|-|-|-|
|DO-1|The listed PL/pgSQL works as in PostgreSQL, on all shards, in the client's transaction; under READ COMMITTED each statement has a new snapshot.|do-blocks|
|DO-2|An exception handler first undoes its block on all shards.|do-blocks|
|DO-3|`COMMIT` and `ROLLBACK` work in a `DO` or `CALL` that is alone in its transaction (2D000 with a reserved id); a later error undoes only the current one.|do-blocks, retries|
|DO-4|Once a routine can have committed writes or locks, 25000 replaces 40001, 40P01 and 08007.|do-blocks|
|DO-5|No handler catches a cancellation or a lost transaction, and `WHEN OTHERS` does not catch the 0A000 of unsupported SQL.|do-blocks|
|DO-6|Blocks obey `statement_timeout`, cancellation and the memory budget, and nest up to 256 levels (54001).|do-blocks|
|PROC-1|Functions and procedures in SQL and PL/pgSQL have the listed parameters, results and attributes, and can be called from the listed places.|procedures|
|PROC-2|A `CALL` without `COMMIT` is atomic, and safe to repeat after 40001 or 40P01.|procedures|
|PROC-3|After `CREATE OR REPLACE` commits, new calls on all coordinators use the new body, and running ones finish with the old.|procedures|
|PROC-4|Calls need `EXECUTE`, also from stored expressions; `SECURITY DEFINER` and `SET` apply as in PostgreSQL.|procedures|
|PROC-5|`\df`, `\sf`, `pg_proc`, `pg_dump` and backups show and keep routines.|procedures|
|PROC-6|While shard 0 is unavailable, a coordinator that was running calls keeps their definitions.|procedures|
|FN-1|A `STABLE` function reads all shards at its caller's snapshot; a `VOLATILE` one sees the caller's earlier writes, and new snapshots under READ COMMITTED.|procedures|
|FN-2|Inlining changes no result, and stops after a `GRANT` or `REVOKE` on the function.|procedures|
|FN-3|Checks, generated columns and indexes accept only inlinable functions, and indexes none that depend on time settings (0A000).|procedures|
|FN-4|No stored function takes calls from a built-in one (0A000); a set has at most 256 MiB (54000).|procedures|
|FN-5|A statement does not start again once one of its functions has locked a row, run a command or sent a notice.|architecture|
|AGG-1|`CREATE AGGREGATE` with `SFUNC`, `STYPE`, `FINALFUNC` and `INITCOND` works in groups of up to 256 MiB and in windows.|procedures|

## Triggers

|Id|Promise|Source|
|-|-|-|
|TRG-1|The listed timings, events and clauses work as in PostgreSQL 15, on distributed tables too, also through `COPY`, `ON CONFLICT` and foreign key actions.|triggers|
|TRG-2|A trigger's effects commit exactly once with the statement's transaction.|triggers|
|TRG-3|A statement trigger fires once for all shards, and its transition tables have all rows.|triggers|
|TRG-4|A `BEFORE` row trigger sees the statement's earlier rows, and can change the distribution column.|triggers|
|TRG-5|`ENABLE`, `DISABLE`, `session_replication_role` and `SET CONSTRAINTS` control triggers; `DISABLE TRIGGER ALL` and `replica` turn off foreign keys.|triggers|
|TRG-6|`pg_trigger`, `\d`, `pg_dump` and backups show and keep triggers.|triggers|

## Domains and composite types

|Id|Promise|Source|
|-|-|-|
|TYPE-1|Domains, composite types and row types work as in PostgreSQL 15 as columns, keys, distribution columns and elements, in text and binary.|user-types|
|TYPE-2|Type changes are transactional, wait for the tables' users, and scan or rewrite all tables as listed, so no stored value violates a valid constraint.|user-types|
|TYPE-3|Assignments to fields and nested elements work, and `SELECT t FROM t` has the table's row type.|CHANGELOG|
|TYPE-4|A definition needs `USAGE` on its types; the listed cases give 0A000, including a `FETCH` after a type has changed.|user-types|

## Change feeds and slots

|Id|Promise|Source|
|-|-|-|
|FEED-1|A slot's snapshot plus its stream equal the tables, through failovers, moves and restarts, on any coordinator.|change-feeds|
|FEED-2|A stream has whole committed transactions of all shards in commit order; each follows those whose rows it read or overwrote.|change-feeds|
|FEED-3|A slot never skips a change; it is invalidated instead, and gives 55000.|change-feeds|
|FEED-4|After a reconnection, the stream starts at the later of the client's and the slot's position, which is saved each second; only a `Commit` LSN confirms.|change-feeds|
|FEED-5|A transaction has the same LSN in every slot and every time it is sent.|change-feeds|
|FEED-6|It has its net effect, deletions first; a change of the key, shard or a unique column is a deletion and an insertion.|change-feeds|
|FEED-7|Every `REPLICA IDENTITY` works; a table without a usable one is sent as with `FULL`.|change-feeds|
|FEED-8|Moves, index builds and rewrites send nothing, the next row after DDL has the new columns, and loads and `TRUNCATE` are sent.|change-feeds, changes|
|FEED-9|The listed commands work with `pgoutput` 1 to 3, in text and binary, for PostgreSQL 15 subscribers, `pg_recvlogical` and psycopg2; others give 0A000.|change-feeds|
|FEED-10|A slot is invalidated past `tessera.max_slot_lag` (1 day), past 30 s on a nearly full disk, and by an abandonment.|change-feeds|
|FEED-11|Versions and dropped tables stay from the oldest slot's position, despite `VACUUM` and restarts; `DROP DATABASE` drops its slots.|change-feeds, changes|
|FEED-12|A stream needs `REPLICATION`; there are at most 256 slots, and a client silent for 60 s is disconnected.|change-feeds|
|FEED-13|A large transaction is read in pages, within the memory budget or with 53200.|changes|

## Protocol, drivers and COPY

|Id|Promise|Source|
|-|-|-|
|PRO-1|Both protocols behave as in PostgreSQL 15; one Query, or all messages up to Sync, is one transaction.|sessions|
|PRO-2|Grouping a pipeline's statements does not change their results.|transactions|
|PRO-3|The listed settings and timeouts work, a rollback undoes `SET`, and an unknown name gives 42704.|sessions|
|PRO-4|Any PostgreSQL 15 driver connects; the listed drivers, ORMs and tools give PostgreSQL's output.|clients|
|PRO-5|Sessions of any coordinator can be canceled or terminated, and snapshots exported.|catalogs|
|COPY-1|`COPY` streams text, CSV and binary with the listed options, and loads all rows or none.|sessions|
|COPY-2|A `COPY` error names the line that PostgreSQL reports.|sessions|
|COPY-3|`COPY TO (SHARD n)` reads one shard in key order.|sql|

## Backup, restore and check

|Id|Promise|Source|
|-|-|-|
|BAK-1|A backup has the roles, definitions and rows of all databases at one snapshot, despite writes, DDL, moves and failovers.|backup|
|BAK-2|It keeps roles, schema, privileges, distribution, escrow, sequences, routines, triggers and publications, with directory mode 0700.|backup, procedures, triggers, change-feeds|
|BAK-3|Full and incremental backups restore into any cluster size, each file exactly once despite worker failures.|backup|
|BAK-4|Restore refuses a damaged or incomplete backup by file name, and a nonempty cluster; `--verify-only` needs no cluster.|backup|
|BAK-5|`tessera check` takes no locks and exits with 1 for differing replicas or misplaced rows (XX001) or wrong indexes (XX002).|backup|
|BAK-6|`pg_dump` reads one snapshot, also with `--jobs`, saves distribution and escrow, and restores to and from PostgreSQL.|clients|
|BAK-7|If a part is refused, a restore prints `FAILED`, loads the rest and exits with 1; backups of 0.2 still restore.|backup|

## Upgrade and stored data

|Id|Promise|Source|
|-|-|-|
|UPG-1|Every release opens the data of all earlier ones.|installation|
|UPG-2|The listed steps upgrade 0.1, and `cluster start` adds TLS by itself.|CHANGELOG|
|UPG-3|A torn last log frame is dropped; after other corruption a worker serves nothing from its files, and deletes them only once all shards serve without it.|replication|
|UPG-4|Stopping all 0.3 nodes and starting the new binary keeps all data and objects; so does an upgrade from 0.2 with its steps.|CHANGELOG|
|UPG-5|The catalog is converted in one transaction (about 1 s for 2,000 tables); statements wait, and an interrupted conversion starts again.|installation|
|UPG-6|Earlier releases refuse upgraded data and newer backups; copies of the stopped directories allow a return.|installation|
|UPG-7|An upgrade rebuilds indexes on corrected functions; until then they are not used, and writes of unique keys get 40001.|installation|

## Security and logins

|Id|Promise|Source|
|-|-|-|
|SEC-1|Clients log in with SCRAM-SHA-256; a remote login without TLS gets 28000.|security|
|SEC-2|Nodes and etcd accept only their cluster's certificates, and nodes only for the hosts named in them; an expired one or a readable key is refused.|security|
|SEC-3|A node without `--tls-dir` or `--insecure` refuses to start.|security|
|SEC-4|Roles and privileges follow PostgreSQL 15, and a change applies to the next statement on every coordinator.|security|
|SEC-5|Only superusers move shards or change nodes, owners distribute tables, and `pg_signal_backend` members resolve transactions.|security|
|SEC-6|Other roles' statements need `pg_read_all_stats`, and row keys in views need read privilege.|monitoring|
|SEC-7|The console needs HTTPS remotely, allows 10 failed logins and then one per 6 s, and ends logins after 12 h, 30 idle minutes or a password or `LOGIN` change.|security|
|SEC-8|`/health` and `/metrics` have no user data; the slow-query log has no constants, parameters or passwords.|monitoring|
|SEC-9|The bootstrap superuser can log in while shards are unavailable.|security|
|SEC-10|Views use their owner's privileges, or the caller's with `security_invoker`.|security|
|SEC-11|Only members of a session's role or of `pg_signal_backend` can cancel it, and only superusers a superuser's.|security|
|SEC-12|A password file must be closed to other users, and the generated one has mode 0600.|deployment|
|SEC-13|After 2 s, a revocation aborts an unprivileged transaction that blocks it.|security|
|LOGIN-1|Thousands of simultaneous logins do not stop established sessions; surplus clients get 53300.|security|
|LOGIN-2|A full coordinator still serves cancel requests and `/health`, and reconnects to workers; 13,500 open files suffice for 10,000 sessions.|security|

## Memory, disk and limits

|Id|Promise|Source|
|-|-|-|
|MEM-1|`--memory-mib` (at least 256) bounds a node's resident set; statements spill or get 53200.|memory|
|MEM-2|Transactions, `COPY`, rewrites, index builds and pending key checks are not limited by memory.|CHANGELOG|
|MEM-3|Temporary files end with their statement, leave 1 GiB free (53100) and obey `temp_file_limit` (53400).|queries|
|MEM-4|After 1 s in an overload queue, a new transaction gets 40001.|transactions|
|MEM-5|Sorts, aggregates, hash joins and cursors spill past `work_mem` (256MB); what cannot spill gets 53200, at most at 2 GiB.|queries|
|MEM-6|Long statements keep at least 3% of an event loop (writes a quarter of that), and can be canceled between function calls.|queries|
|DISK-1|Garbage is freed within about 2 minutes when idle and 6 when busy, a dropped table within seconds; `VACUUM` takes no lock.|disk-space|
|DISK-2|With one full replica a shard works; with two, writes get 53100, but reads, `TRUNCATE`, `DROP`, `VACUUM` and a `DELETE` whose records fit work.|disk-space|
|DISK-3|A worker does not exit on a full disk, and writes resume by themselves.|disk-space|
|DISK-4|A worker's log takes at most about 1 GiB; `VACUUM FULL` waits at most 7 s for snapshots and removes the garbage on every replica.|disk-space|
|LIM-1|Limits: nesting 1,000 (54001), 128 `FROM` items (54000), 1,600 columns and 1,664 outputs (54011), 100 arguments (54023), 65,535 parameters (42P02).|sql|
|LIM-2|Limits: 256 MiB per value and 10,000 enum labels (54000), JSON nesting 1,000 (54001).|arrays-and-json|
|LIM-3|Limits: 20,000 sessions (53300), 60 s and 10,000 bytes (08P01) before login, 256 MiB messages and 10,000 roles (54000).|security|

## Command line, installation, monitoring, console and speed

|Id|Promise|Source|
|-|-|-|
|CLI-1|`make demo` and `make test` work on a fresh Debian 12; `make build` leaves `build/release/tessera`.|README|
|CLI-2|`cluster start` returns when writes are accepted; run again, it starts stopped nodes and adds workers; clusters with different ports coexist.|deployment|
|CLI-3|A failed `start` names the cause and stops its processes; other changes of recorded settings are refused.|deployment|
|CLI-4|`status --json` has the stated fields, and `env` prints a port that reaches any running coordinator.|deployment|
|CLI-5|Flags override the TOML file; an unknown key, a locked directory or another cluster's node is refused.|deployment|
|CLI-6|Nodes start in any order, and a second process with a name replaces the first.|deployment|
|CLI-7|`make deb` builds a package with systemd units that starts nothing.|installation|
|CLI-8|`tessera bench` exits with 0 only if its audits are exact and no error was unexpected.|bench|
|CLI-9|`cluster start` accepts 1 to 8,192 shards and 1 to 7 replicas, and replaces an etcd member that lost its data.|deployment, failures|
|CLI-10|`admin wait` returns when every shard accepts writes, is confirmed and is spread over the zones, and every replica has caught up; else it prints a listed cause.|shards, failures|
|MON-1|Every node serves `/health` and the listed Prometheus metrics, and logs one JSON object per line.|monitoring|
|MON-2|The listed `tessera_` and `pg_` views cover the whole cluster from any coordinator.|monitoring|
|MON-3|The console shows only what its role can query, and only a superuser moves shards there.|monitoring|
|MON-4|`pg_stat_statements` counts successful statements without constants; those of 1 s or more are logged.|monitoring|
|MON-5|`tessera_progress` lists each running `COPY`, index build, rewrite and distribution.|monitoring|
|MON-6|`tessera_hot_keys.suggestion` names the `ALTER TABLE` for a row on which a fifth of the locks queue.|monitoring|
|UI-1|The console and `tessera_control_nodes` show the controllers, their leader and the etcd members.|monitoring|
|UI-2|The console marks unavailable shards, a missing leader, incomplete panels, and those that fail or take 7 s to refresh.|monitoring|
|UI-3|It moves a selected shard, says when the outcome is unknown, and keeps the focus and selection.|monitoring, CHANGELOG|
|UI-4|It runs only its own statements, uses no cookies, loads nothing from other servers, and logs logins and moves.|security|
|PERF-1|On 16 cores, the mix runs at 2.2 times one PostgreSQL node with uniform keys, 1.1 skewed, 2.9 as procedures and 3.1 with speculation.|README|

## Stated assumptions

Disks keep what they synced, and a shard loses at most one until it has caught up. Monotonic clocks run during pauses, at rates within 10%. Abandoned workers are off. Certificate holders follow the protocol (all in guarantees.md). etcd is not restored twice within 2 s (replication.md). See also E2 to E6.

## Weakened since release 0.3

The old wording is that of commit 34061334. A commit in parentheses added the limit.

|Id|Promise|In 0.3|Now|
|-|-|-|-|
|W1|P6|Needed only clock rates within 10%.|By default, rates must vary by at most 0.1% in 8 s (4a1c9577). A suspension under 1 s was excepted later (e51ead2c).|
|W2|P3, TX-17|"Neither an outage nor a step of a wall clock uses up" the 24 h.|A forward step does, after a commit and a new primary (292a2be7). The changelog does not say so.|
|W3|REP-4, REP-6|A majority that had neither restarted nor paused could fail over.|After 16 s without a leader, with a controller restarted or down, a dead worker must return or be abandoned (292a2be7).|
|W4|P1, REP-23|Two outdated disks "refuse"; lost commits with block images were a known bug with a failing test.|They refuse "if anything in the cluster remembers"; the remaining loss is an assumption, not a known issue (292a2be7).|
|W5|P1, REP-7|Running abandoned workers were a known bug with failing tests, and an assumption only at a restore of etcd.|Two that are cut off with a coordinator keep serving it, by assumption (292a2be7).|
|W6|P3, ID-2|A wrong verdict for a lost cluster's id was a known bug with a failing test.|It is rarer, and an assumption with stated odds (8b77f198).|
|W7|REP-13|3 s of silence; abandoning one loses nothing if the others "have their disks".|20 s; they need their latest disks and no earlier abandonment, and old etcd backups must be discarded.|
|W8|HOT-6|By default an `UPDATE` returns "only after the previous writer has ended", and a row lock is a mutex for other connections.|It returns "when no session can miss the commit", before that is durable, and can then get 40001 or 08007 (bbb801a0).|
|W9|HOT-1|Speculation needed the table option.|Non-interactive transactions speculate on any table, with no documented switch; a second run skips sequence values and restarts timeouts.|
|W10|TX-1|Only `CONCURRENTLY` could fail after a commit.|So can a routine with `COMMIT`, and 25000 hides 08007 (e9691efc, fa750013).|
|W11|TX-13, TX-7|An unassigned id gives 22023; lookups outlasted `statement_timeout`.|40001 while one of 8 shards is down (8b77f198); timeouts end lookups, so the recipe of 0.2 can pay twice.|
|W12|ISO-1, ISO-5|Only some `IN` operands gave 40001, and no index change did.|40001 after a change of any `IN` or `ANY` operand in a cursor (424b43d4), or of an ordered cursor's index (d737b4e4).|
|W13|SQL-1|These statements ran.|0A000 for `FETCH` after a type change (b4d24c43) and `pg_typeof` of a view's row (1a91f181), which closed two failing tests of 979490c7, and for some calls with side effects.|
|W14|DISK-4|`VACUUM FULL` left only what a snapshot sees.|Also recent versions, if a node failed in the last 10 s (71719a6d).|
|W15|MOVE-2|Placement changed only by command or failure.|Balancing moves shards by default, and `cancel-all` spares zone moves.|
|W16|MEM-1, LIM-3|Freed memory stayed for 1 s; clients had no share of the open files.|It stays up to 3/4 of the budget; clients get 3/4 of the files; streams and TLS logins can exceed the budget.|
|W17|REP-3|Without shard 0, a restarted coordinator could not write.|It gives 40001 for all tables, as a known issue with a failing test (5fb14b0d).|
|W18|SQL-10|The changelog of 0.3 promised about 100 specific fixes.|One table of ten areas replaces them.|
|W19|FEED-3, FEED-9, FN-3|Not in 0.3; first documented without these limits.|Partial `publish` gives 0A000, because it "omitted or invented changes" (04e92d86); a skip with LSN plus 1 remains (74eb2698); indexes refuse time-dependent functions (8d712839).|

## Exceptions at 0.4

These ids replace X1 to X39 of the list for 0.2, which this file had at 24bb7f74.

Lost data and wrong verdicts:

- E1 (P1): Abandoning two workers loses commits, can leave a transaction partly applied, and can lose commits that a feed has sent. Any abandonment turns `aborted` into NULL. failures.md, change-feeds.md
- E2 (P1): Two block images lose later commits if all witnesses are gone, or if they are from the last 50 ms; so do file copies on a file system without creation times. guarantees.md
- E3 (P1): Abandoned workers that keep running with a coordinator acknowledge commits that are lost. After a restore of etcd, abandoning the wrong worker loses commits. guarantees.md, failures.md
- E4 (P3): A forward step of a wall clock can end the retention early. Roles without `pg_signal_backend` cannot force a verdict. A routine with `COMMIT` cannot reserve an id, and its 25000 does not say what has committed. guarantees.md, retries.md, do-blocks.md
- E5 (P3): Another cluster's id can get a wrong verdict: 1 in 500,000 per coordinator start, 1 in 17,000 per million transactions, and 1 in 512 per start under 0.3. guarantees.md
- E6 (P6): By default, a clock rate change above 0.1% until it is detected, a suspension under 1 s or a paused virtual machine can give a stale or misordered snapshot. The safe setting is not the default. guarantees.md
- E7 (TX-7): The retry recipe of 0.2 can pay twice, and behind PgBouncer a reserved id can name another client's write. CHANGELOG.md, retries.md
- E8 (FEED-3): A client that confirms LSN plus 1 can lose the next transaction. Transactions of one nanosecond merge, independent ones follow real time only under leases, and `publish = ''` does not stop its own transaction. known-issues.md, change-feeds.md
- E9 (BAK-2): Backups have no statuses or slots. A restore can omit objects and rows, or make constraints `NOT VALID`. Those of 0.2 can be incomplete. An upgrade does not recompute generated values or checks. backup.md, CHANGELOG.md

Wrong results and errors that PostgreSQL lacks:

- E10 (PROC-4): A domain's inlined function runs without `EXECUTE`. A cursor keeps the role of its opening, as after `SECURITY DEFINER`. known-issues.md
- E11 (FN-1, TRG-1): A `VOLATILE` function in `RETURNING` sees later rows. Foreign key checks can precede `AFTER` triggers (23503). `ROLLBACK TO` undoes a released `SET CONSTRAINTS`. known-issues.md
- E12 (FN-3): Replacing an indexed function leaves a stale index until `REINDEX`, despite IDX-1. The `*` of a `BEGIN ATOMIC` body includes later columns. procedures.md
- E13 (P2, HOT-6): An `UPDATE` builds on a version that is not durable, and can return first. With the option, other sessions can miss that commit. Escrow increments are no mutex. hot-rows.md, escrow.md
- E14 (ORD-5): Without a suitable index, a call in `WHERE` runs for every row, so `LIMIT 1` locks every job. Window calls and two modifications order their calls differently. queries.md, sql.md
- E15 (SQL-1): Float aggregates, and whether `SET u = u + 1` or a cascade succeeds, depend on the distribution or key order. Unused rows can raise errors. Some malformed dates are accepted. Dumped citext comparisons can respect case. types-and-functions.md, indexes.md, sql.md, do-blocks.md
- E16 (LOCK-11): Two sessions can briefly hold one session-level advisory lock. locks.md
- E17 (ISO-1): After a lock wait, READ COMMITTED gives 40001 in a cursor, after returned rows, a session change or a write of a trigger or function, or after repeated attempts. Concurrent DDL and moved rows can give 40P01. locks.md, known-issues.md

Hangs and unavailability:

- E18 (P3, P7): After a power failure, `cluster stop`, or 16 s without a leader, a shard needs all of its workers, or an abandonment. One replica down and one rebooted also stop it. failures.md, replication.md
- E19 (F1): An interrupted parallel commit, the default, keeps rows locked until all of its shards are available. guarantees.md
- E20 (REP-3): Without shard 0, uncached objects, views, types and sequences give 40001, and after a coordinator's restart all tables. known-issues.md
- E21 (REP-2, REP-4): Two hung disks refuse after 11 s, an endless computation fails over after 15 s, and at most a quarter of the workers are suspected. 16 MiB in doubt for 2 minutes block an event loop. known-issues.md, replication.md
- E22 (FEED-1): One unavailable shard, doubtful commit or large transaction pauses every stream. A streaming coordinator needs 10 s to stop, without 57P01. change-feeds.md, known-issues.md
- E23: These wait without a limit: writes on a disk with no byte left (disk-space.md), compaction stalls (transactions.md), concurrent index operations (indexes.md), a drain without a target (shards.md), `REVOKE` behind an owner, and a failback behind lock waits (known-issues.md).
- E24 (LOCK-1): `lock_timeout` does not end some snapshot rounds, and starts again after a second run or a failback. `SKIP LOCKED` can wait 5 s. locks.md, hot-rows.md, known-issues.md
- E25 (LOGIN-2): Stalled TLS handshakes block logins and cancel requests for 60 s; logins beyond 60 s of work are disconnected. known-issues.md

Leaks and security:

- E26 (MEM-1): Enum versions, 15 MB `COPY` lines, dozens of streams, thousands of scans or handshakes, large values and followers exceed the budget. An uncommitted sequence leaves a record. known-issues.md, memory.md
- E27 (DISK-1): One idle slot keeps the garbage of all databases for a day. A dead coordinator keeps its temporary tables. A `DELETE` can fail on a full disk. change-feeds.md, schema-changes.md, disk-space.md
- E28: Any certificate gives full access, with no revocation. `REPLICATION` reads every published table. A cut-off coordinator keeps a revoked privilege for 1 s. Backups are not encrypted. security.md, change-feeds.md, backup.md

## Contradictions at 0.4

| Ids | Subject | Resolution |
|---|---|---|
| E29, E30, E31, E40 | Pages that denied functions, their privileges, their speculation, or catalogs that exist | Those pages describe the features |
| E32, E38 | A slot could skip a change, and its order needed time leases | Fixed in the product |
| E33, E36, E43 | The changelog of 0.3 or 0.4 claimed more than the manual, on block images, key changes and deadlocks | The changelog names each limit. Block images are a known issue |
| E34, E35, E37, E39, E41 | Attempts of a statement, notices, backups of earlier releases, restart proofs, freed memory | Both pages state what the code does |
| E42 | Results that depend on the distribution | E10 and E11 are fixed, and the guide names the order of rows |
| E44 | NULL, `in progress` or 40001 instead of a final verdict | Safety requires these after an abandonment, past the retention period, for a live transaction and while the shard is unavailable. `tessera_resolve_xact` forces a verdict |
| E45 | A move can give 08007 or end a session that holds an advisory lock | **Open in part.** The lock [moves with its shard](bugs/move-ends-session-with-advisory-lock.md), also if the move [aborts other transactions](bugs/aborting-move-ends-session-with-advisory-lock.md), but not after a late appointment or 60 s without a drain. Neither result drops a write silently, but neither is a plain retryable error |
| E46 | An `UPDATE` uses an undecided row, and a shard serves without one worker | No client sees a value of an undecided row, and a majority can commit safely |
| E47 | 9 TB is a calculation | **Open.** The largest measured data is 36 GB. [fleet-time](fleet-time.md) has current figures for 102 workers |
