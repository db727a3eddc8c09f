# Leads on SQL, clients and the operator's tools

These are the leads of the independent model runs that [leads-storage.md](leads-storage.md) does not have. "Run" means
that this review tried the lead on real processes, with PostgreSQL 15 as the reference for SQL. "Read" means that it
only read the code or the bug's record. "Neither" marks leads that it did not examine.

## Schema changes

| Lead | Method | Result |
|---|---|---|
| An enum parameter keeps its label across a waited `RENAME VALUE` | Run | No bug: the stored label is the one sent, also where PostgreSQL's prepared statement stores the renamed one |
| A crash after a DDL's commit leaves stale descriptors | Read | [Fixed](bugs/crash-loses-record-of-lost-invalidation.md) |
| 40001 "could not enforce foreign key" during a partition | Neither | Seen once; the error is retryable |
| A whole-row index is stale after `DROP COLUMN` | Run | [Fixed](bugs/stale-whole-row-index.md) |
| A lock wait skips the snapshot round | Read | [Fixed](bugs/lock-table-counts-as-query.md) |
| A plan keeps a rolled-back `VALIDATE CONSTRAINT` | Run | Not reproduced; `is_same_version` now compares that flag |
| A concurrent `REINDEX` undoes `DROP INDEX CONCURRENTLY` | Run | [Fixed](bugs/concurrent-drop-of-required-index.md); 60 races left no dropped index |
| `setval` takes no lock | Read | [Fixed](bugs/sequence-restart-without-lock.md) |

## Locks, snapshots and moves

| Lead | Method | Result |
|---|---|---|
| No abort follows the status `EXPIRED` | Read | [Fixed](bugs/unknown-outcome-keeps-locks.md) |
| `SKIP LOCKED` skips the rows of a slow commit | Run | Not reproduced in 64 commits of changed rows with syncs of 300 ms |
| The same after a restart without the home shard | Run | It waits for a changed row. [Reproduced and open](bugs/skip-locked-finds-restored-lock.md) for a row that was only locked |
| Scans before a sort or a join ignore `NOWAIT` | Read | [Fixed](bugs/scans-ignore-nowait.md); run only against an open transaction, not one in doubt |
| A backfill blocks writers while it waits for window locks | Neither | A delay. A [related wait](bugs/skip-locked-waits-for-blocked-index-build.md) is fixed |
| A snapshot waits for unrelated shards | Read | [Fixed](bugs/slow-snapshot-needs-unrelated-shard.md) for an unreachable worker; a paused one was not tried |
| A move gives "lost a lock of the session" | Read | [Fixed](bugs/move-fails-commit-during-lock-transfer.md) |
| A move hides a unique violation | Read | [Fixed](bugs/move-hides-unique-violation.md) |
| A cutover gives a `SERIALIZABLE` update "lost its primary" | Run | [Reproduced with a check violation, and fixed](bugs/move-replaces-delayed-error.md). One recorded update had a real conflict; the other was not traced |
| One DDL statement had no answer for 15 s beside moves | Run | Not explained; 180 statements beside 1,578 moves in 35 s all succeeded |
| A clock step advances the garbage collection horizon | Read | [Fixed](bugs/garbage-collection-stops.md) |
| A cursor on a global index's column sees later updates | Run | Not reproduced, without clock skew. The suspected cause is [fixed](bugs/snapshot-has-later-commit-without-earlier.md) |
| A backup has a later commit without an earlier one | Read | The same fix |

## Queries

| Lead | Method | Result |
|---|---|---|
| A lateral join loses an array's order | Run | [Fixed](bugs/decorrelation-loses-order.md) |
| `VALUES` and row expressions call `nextval` differently | Run | [Fixed](bugs/order-of-calls-within-a-row.md) |
| Unused aggregates, pushed conditions and decorrelated filters fail | Run | [Fixed](bugs/rewrites-ignore-guards.md) |
| A date is parsed as an interval; `max` of equal intervals | Run | [Fixed](bugs/conversions-differ-from-postgresql.md) |
| `IN`, `ANY` and `IS DISTINCT FROM` refuse a distant date | Run | [Reproduced and fixed](bugs/date-beyond-timestamp-range.md) |
| `FOR UPDATE` of a join with a view or `VALUES` gives 0A000 | Run | True, also for a view of a join. It stays unsupported, and the [manual](../docs/reference/sql.md#not-supported) now lists it |
| `DO NOTHING` with a global arbiter is slow | Neither | Speed only |

## Clients

| Lead | Method | Result |
|---|---|---|
| A reserved id misses its write behind PgBouncer or in a pipeline | Read | [Fixed; a pool needs a transaction block](bugs/reserved-id-names-another-write.md) |
| A cursor gives 40001 after its transaction's DDL | Run | No longer: it returns all of its rows. PostgreSQL refuses the DDL |
| A later error undoes `CREATE DATABASE` in a pipeline | Run | [Reproduced and fixed](bugs/pipeline-undoes-database-command.md), with `DROP DATABASE`. `DISCARD ALL` was already right |
| `DECLARE` works in a pipeline outside a block | Run | True, and unchanged: PostgreSQL gives 25P01, and no result is wrong |
| A binary `xid8` becomes negative | Run | [Reproduced and fixed](bugs/binary-xid8-becomes-negative.md) |
| A binary `timetz` can have an offset of 18 hours | Run | [Fixed](bugs/binary-timetz-accepts-large-offset.md) |
| `Describe` gives other types for `nextval($1)` and `RANGE $1` | Run | Fixed, `test_described_parameter_has_other_type` |
| A resumed portal inherits a late cancellation | Run | Not reproduced in 200 attempts |
| `pg_terminate_backend` spares a client that does not read | Run | [Reproduced and fixed](bugs/termination-waits-for-unread-results.md) |
| A disconnection behind 128 KiB of input goes unnoticed in a lock wait | Run | True, and PostgreSQL keeps that session's locks too |

## Backups and operation

| Lead | Method | Result |
|---|---|---|
| `DROP TYPE ... CASCADE` does not wait for readers | Run | [Reproduced and fixed](bugs/drop-type-ignores-readers.md) |
| A large `timetz` offset, deep `json` or a wide identity sequence stops a restore | Run | No longer: all three are restored |
| So does a check that depends on `TimeZone`, or a default that names an index | Read | [Fixed](bugs/restore-stops-at-first-error.md) |
| A sequence is restored below its rows | Read | [Fixed](bugs/catalog-newer-than-snapshot.md) |
| An enum named `citext` breaks the upgrade | Read | [Fixed](bugs/upgrade-takes-enum-for-citext.md) |
| A view that no longer binds fails every backup | Read | [Fixed](bugs/unrestorable-objects.md) |
| An etcd member cannot be replaced | Read | The manual now has `--initial-cluster-state`; the script was not tried |
| An existing backup directory keeps mode 0755 | Run | No longer: it gets 0700 |
| Two backups share a directory | Run | No longer: the second is refused |
| A restore recreates a renamed `public` | Run | No longer |
| The binary reports 0.1.0 | Run | No longer |
| A backup locks a new table after its snapshot | Read | `check_table_identities` then makes it start again if the table has changed |
| A backup does not start again after 72000 | Read | It does now |
| `admin wait` succeeds just after a worker is paused | Run | [Fixed](bugs/admin-wait-trusts-last-heartbeat.md) |
| `zstdcat` cannot decode an incremental file | Run | True. The [manual](../docs/operations/backup.md#incremental-backups) now has commands that do |
| A byte order mark becomes part of the password | Run | It stopped the coordinator instead; [fixed](bugs/password-file-with-byte-order-mark.md) |

## Privileges and limits

| Lead | Method | Result |
|---|---|---|
| Other commands resolve a name again after their authorization | Run | [Fixed](bugs/ddl-skips-ownership-check.md): nine commands that waited for a rename gave 42501 |
| A temporary view delays `REVOKE` | Read | [Confirmed earlier](bugs/open-transaction-blocks-revoke.md) |
| `pg_database_size` needs no `CONNECT` | Run | [Fixed](bugs/database-size-without-privilege.md) |
| The plan cache and regular expressions exceed the budget | Read | [Fixed](bugs/statements-exhaust-node-memory.md) |
| Custom settings have no size limit | Read | [Fixed](bugs/session-state-exhausts-coordinator-memory.md) |
| The HTTP port has no connection limit | Read | [Fixed](bugs/idle-connections-terminate-worker.md) |
| Long compilations delay password derivation | Read | They still share a pool; the delay was not measured |
| A `CASE` of 300,000 branches takes 1 GiB on a worker | Neither | Seen once, before the limits on a statement's memory |
