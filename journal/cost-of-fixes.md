# The cost of the correctness fixes

## After 0.7

Figures in this table are from development builds on a loaded machine, or from the simulation. Each file in [bugs](bugs) has the cost of its fix.

| Fix | Speed | Availability and errors | Formats |
|---|---|---|---|
| [Confirmed writes](bugs/stopped-clocks-outdate-write.md) | A write that does not commit in the same request holds its locks for a round trip to a follower. A simulated transfer or checkout takes a fifth to a half longer | | |
| [Confirmed definitions](bugs/stopped-clocks-extend-definition-lease.md) | A round trip to shard 0 before each statement of an ordinary role, and each one with a stored function, view or named type. Such a role's point reads kept about 50 to 75% of their rate | A pause of shard 0's primary delays all of those statements | |
| [Settings before `LATERAL` items](bugs/condition-before-lateral-function.md) | Such a cursor joins one row at a time: 350 ms instead of 45 ms for 200,000 rows, and 898 ms instead of 17 ms for 2,000 index lookups | | |
| [Dead primaries and lost tables](bugs/dead-primary-writes-to-lost-table.md) | The first commit after a stall of 2 s waits for a round trip | While another worker counts as dead, `admin abandon` takes 2.2 s longer | Heartbeats 7, and a field in replication responses |
| [Saved rows of a repair](bugs/lost-key-update-hides-rows.md) | The repair of a redistribution reads the table once more, and the lagging sources twice | `NAME_unconverted` also has former versions of updated and deleted rows | |
| [Clock steps in feeds](bugs/clock-step-inverts-feed.md) | | Commit times follow a step about two heartbeats later, and not while a primary or all controllers are unreachable | |
| [Cursors beside `REINDEX`](bugs/reindex-fails-cursor.md) | Two more requests to each coordinator | The command waits for open cursors, the second time with the writers blocked | |
| [Free space of a move's target](bugs/drain-fills-target.md) | | A copy that would just fit can get 53100 | |
| [Uncommitted sequences](bugs/sequence-of-dead-coordinator-remains.md) | Two writes on shard 0 for each sequence that is used in the transaction that defines it | | A new kind of catalog row |
| [Options of primary keys](bugs/primary-key-loses-index-options.md) | | | Backups 6, and a field in descriptors |

24bb7f74 and 25df6753 were built by `make build`, and ran in turn, three times each, on a virtual AMD EPYC machine with 32 cores that ran nothing else.
The ratios therefore include all fixes since 0.4. Those after 25df6753 were not measured. Every audit was exact.

Each round began with `bench/run marketplace/main_job --buyers 200000 --seconds 15`. Rates are in thousands of transactions/s.
[The manual](../docs/performance.md) has the latencies of 25df6753, and the rates of PostgreSQL in its rounds.

| Load | 24bb7f74 | Its p99, ms | PostgreSQL in its rounds | 25df6753 | Ratio of medians |
|---|---|---|---|---|---|
| Uniform, 512 clients | 159, 162, 148 | 13, 13, 14 | 65, 65, 64 | 141, 133, 137 | 0.86 |
| Skewed, 48 clients | 55, 53, 52 | 3, 3, 3 | 47, 48, 48 | 46, 46, 45 | 0.87 |
| Skewed procedures, 384 clients | 174, 188, 186 | 10, 8, 8 | 58, 56, 60 | 154, 155, 150 | 0.83 |
| Skewed with speculative increments, 384 clients | 136, 153, 156 | 13, 10, 10 | 46, 44, 46 | 130, 176, 124 | 0.85 |

Only the ranges of the last load overlap. On skewed keys and default tables, Tessera no longer exceeds PostgreSQL: the ratio is 0.98, and 1.10 for 24bb7f74.

Each round then started another cluster as under "After 0.2". After a warm-up of 2 s, it ran `tessera bench run -j 6 --uniform -c 512 -T 8` four times, in the order of this table.
The ordinary role had a password and grants on the tables and sequences. The loop read one row of `inventory` in each transaction. No transaction failed or had an unknown outcome.

| Uniform mix | 24bb7f74 | Its p99, ms | 25df6753 | Its p99, ms | Ratio of medians |
|---|---|---|---|---|---|
| Alone | 153, 160, 156 | 14, 14, 15 | 152, 141, 139 | 15, 16, 15 | 0.91 |
| As an ordinary role | 184, 173, 172 | 11, 12, 11 | 143, 138, 140 | 13, 13, 14 | 0.81 |
| Beside a loop of `REPEATABLE READ` snapshots | 165, 195, 182 | 12, 10, 11 | 83, 91, 91 | 24, 22, 21 | 0.50 |
| With a slot that nobody reads | 150, 135, 137 | 14, 15, 16 | 124, 118, 114 | 15, 15, 15 | 0.86 |

The loop took 11,769, 11,742 and 10,763 snapshots on 24bb7f74, and 5,437, 5,573 and 5,232 on 25df6753, without an error.

On 24bb7f74, the second and third runs were faster than the first in every round, so compare the commits within one load. By those ratios, an ordinary role loses
about a tenth more than the superuser. No fix was measured by itself. All nodes were on one machine, so the new round trips cost more on a network.

## After 0.6

Figures in this table are from development builds on a loaded machine.

| Fix | Speed | Availability and errors | Formats |
|---|---|---|---|
| [Confirmed reads](confirmation-rounds.md) | A round trip to a follower for each current read. Point reads took 1.3 to 1.9 times the CPU | With one follower dead, a read takes as long as the other's round trip | Heartbeats 6 |
| Announced definitions | `CREATE TABLE` took 3.2 ms instead of 2.3 ms. Beside a loop of DDL and an unreachable coordinator, one client made 180 calls instead of 440 | Beside an unreachable coordinator, DDL takes 1 to 3 s longer and holds its locks meanwhile | |
| Lost advisory locks | A round trip to take a held lock again | For 4 s after a failover or move, a grant asks all coordinators | |
| Exact repair of rewrites | A redistribution by a column outside the primary key takes 1.4 to 1.5 times as long | Each abandonment gives 40001 to the open transactions that write | |
| Time zones in cursors and portals | An unindexed condition that depends on the time zone runs on the coordinator: 109 ms instead of 18 ms for 400,000 rows | | |
| Merged role changes | Two more requests for each command | 40P01 for changes of the same roles in opposite orders | |
| Aliased rows of functions | | | Backups 5 |

Release builds of 24bb7f74 and bf58d551 ran with the method under "After 0.4", for 8 s each. Every audit was exact, and no transaction failed. The skewed loads and PostgreSQL were not measured.

| Load | 24bb7f74, thousands/s | bf58d551, thousands/s | Ratio of medians | The same for faabbc55 |
|---|---|---|---|---|
| Uniform, 512 clients | 146, 150, 147 | 139, 138, 162 | 0.94 | 1.06 |
| The same, beside a loop of `REPEATABLE READ` snapshots | 155, 176, 120 | 72, 73, 95 | 0.47 | 0.58 |
| Uniform, with a slot that nobody reads | 141, 178, 152 | 109, 112, 127 | 0.74 | 0.85 |

All three ratios fell by 11 to 19%. The confirmed reads are the likely cause, but were not measured by themselves.

## After 0.5

| Fix | Speed | Availability and errors | Formats |
|---|---|---|---|
| Repair of lost rewrites | A rewrite's old rows stay for about a second, and as long as a replica is down. A redistribution writes 16 records | A table whose rewrite was lost gives 40001 until its repair | Log 4, heartbeats 5 |
| Verification of global indexes | One scan of each after every abandonment | New unique keys get 40001 meanwhile, also after a lossless one | |
| Commit order while two nodes are unreachable | | With a slot, a commit then waits for the worker's clock skew plus 20 ms, and at most 5 s | |
| Settings in a cursor's `WHERE` | An unindexed `current_setting` condition runs on the coordinator, which then receives all rows. Not measured with a release build | | |
| Character classes | | The first start rebuilds most expression indexes | |
| Nested values in backups | | | Backups 4 |
| Versions of types | | 54000 for other roles than superusers, until the coordinator restarts | |

24bb7f74 and faabbc55 ran with the method of the next section. Every audit was exact, and no transaction failed. The fixes after faabbc55 were not measured.

| Load | 24bb7f74, thousands/s | faabbc55, thousands/s | Ratio of medians |
|---|---|---|---|
| Uniform, 512 clients | 142, 155, 149 | 153, 158, 168 | 1.06 |
| The same, beside a loop of `REPEATABLE READ` snapshots | 170, 169, 197 | 98, 101, 95 | 0.58 |
| Skewed, 48 clients | 52, 50, 53 | 52, 52, 52 | 0.99 |
| Skewed procedures, 384 clients | 171, 213, 200 | 159, 187, 176 | 0.88 |
| Uniform, with a slot that nobody reads | 133, 148, 173 | 126, 122, 127 | 0.85 |

The procedures were slower in each round, although the ranges overlap, and a1115524 had a ratio of 1.10. The cause was not examined.

## After 0.4

Each file in [bugs](bugs) has the cost of its fix. These are the larger ones.

| Fix | Speed | Availability and errors | Formats |
|---|---|---|---|
| Clock snapshots are off | Frequent snapshots of several shards delay commits again, as in 0.3: 0.58 of 0.4's rate beside a loop of snapshots | | |
| Commit order in feeds | While a slot exists, each commit takes one more round trip: 0.85 of 0.4's rate | Up to 20 ms more while a node does not answer, and once up to 1 s for two | Storage 3, and a new range of LSNs |
| Joint memberships, detection of missing files | Two majorities are counted during a move | A crashed worker registers 0.2 to 0.4 s later (computed) | Log 3, replication protocol 5 |
| Undo of nested statements | An undo mark for each write of a trigger or function. Not measured | 40001 or 40P01 instead of a restart, if a trigger has run a command or used a cursor | |
| Snapshots of functions | A snapshot of all shards for a `BEFORE` trigger that is not volatile, or an immutable function that is not inlined. Not measured | | |
| Events in the order of rows | A round trip for each row of chained modifications with triggers. Moving 3,000 audited rows took 2.5 to 3.2 times as long, where unaffected statements took 1 to 2.4 times (development build against 0.4, loaded machine) | | |
| Calls on demand | A second plan for a row limit. Not measured | A cursor can get 40001 or 55006 after DDL on a table that it has not read yet | |
| Bound bodies, collations of calls | DDL binds each expression twice | The first start rebuilds the indexes that call stored functions | Descriptors 5, backups 3 |
| Repair after an abandonment | Each rewrite stores up to 16 small rows for good | A repaired table gives 40001 until its rewrite has ended | |
| Memory accounts | Two more requests for each object that an ordinary role creates | 53200 for a session with very many cursors or plans | |

24bb7f74 and a1115524 were built by `make build`, and ran in turn, three times each, on a virtual AMD EPYC machine with 32 cores that ran nothing else. Each round had a new
default cluster on 16 cores with 200,000 buyers, and ran `tessera bench run -j 6 -T 10` on the other 16, with the loads in this order. Every audit was exact, and no transaction failed.

| Load | 24bb7f74, thousands/s | a1115524, thousands/s | Ratio of medians |
|---|---|---|---|
| Uniform, 512 clients | 138, 167, 168 | 166, 169, 160 | 0.99 |
| The same, beside a loop of `REPEATABLE READ` lookups | 169, 178, 189 | 100, 104, 110 | 0.58 |
| Skewed, 48 clients | 52, 53, 51 | 53, 53, 56 | 1.02 |
| Skewed procedures, 384 clients | 173, 174, 194 | 193, 186, 192 | 1.10 |
| Uniform, with a slot that nobody reads | 139, 167, 158 | 131, 140, 135 | 0.85 |

Beside the loop, the p99 rose from 10 to 12 ms to 19 to 21 ms. The ranges of the uniform, skewed and procedure loads overlap.

## After 0.2

69275bd precedes the fixes, and 58cc3bc5 has them. Fixes after 58cc3bc5 were not measured. Both were built by `make build`,
and ran in turn, 69275bd first, on a virtual AMD EPYC machine with 32 cores and 126 GiB that ran nothing else.
Each round took 81 to 85 s on a new cluster with default settings:

```sh
taskset -c 0-15 tessera cluster start --data-dir DIR
eval "$(tessera cluster env --data-dir DIR)"
taskset -c 16-31 tessera bench load --buyers 200000
run_mix() { taskset -c 16-31 tessera bench run -j 6 --json "$@"; }
run_mix --uniform -c 512 -T 15
yes 'BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; COMMIT;' | taskset -c 16-31 psql -XAtq >snapshots.txt 2>&1 &
run_mix --uniform -c 512 -T 10
kill $!
run_mix -c 384 -T 15
psql -c 'ALTER TABLE inventory SET (speculative_increments = true)' \
     -c 'ALTER TABLE seller_balances SET (speculative_increments = true)'
run_mix -c 384 -T 15
tessera cluster stop --data-dir DIR
```

All 24 runs exited with 0 and an exact audit. No transaction failed or had an unknown outcome.

| Load | Commit | Round | Transactions/s | p50, ms | p99, ms | Checkout's p99, ms | Slowest, ms | Retries |
|---|---|---|---|---|---|---|---|---|
| Uniform | 69275bd | 1 | 124,565 | 2.7 | 16.9 | 22.4 | 54.7 | 0 |
| Uniform | 69275bd | 2 | 140,719 | 2.4 | 14.7 | 18.7 | 36.8 | 0 |
| Uniform | 69275bd | 3 | 132,470 | 2.6 | 15.4 | 19.3 | 35.2 | 0 |
| Uniform | 58cc3bc5 | 1 | 115,030 | 2.9 | 18.0 | 22.8 | 41.6 | 0 |
| Uniform | 58cc3bc5 | 2 | 125,715 | 2.7 | 16.3 | 20.7 | 62.6 | 0 |
| Uniform | 58cc3bc5 | 3 | 131,212 | 2.6 | 15.6 | 19.7 | 45.1 | 0 |
| Snapshot loop | 69275bd | 1 | 140,823 | 2.5 | 13.7 | 17.5 | 35.0 | 0 |
| Snapshot loop | 69275bd | 2 | 161,957 | 2.2 | 12.6 | 15.9 | 27.7 | 0 |
| Snapshot loop | 69275bd | 3 | 152,432 | 2.3 | 13.1 | 16.6 | 32.3 | 0 |
| Snapshot loop | 58cc3bc5 | 1 | 82,990 | 3.7 | 25.9 | 33.3 | 57.9 | 0 |
| Snapshot loop | 58cc3bc5 | 2 | 78,114 | 3.9 | 26.6 | 33.0 | 70.3 | 0 |
| Snapshot loop | 58cc3bc5 | 3 | 83,449 | 3.5 | 26.9 | 34.0 | 59.4 | 0 |
| Skewed | 69275bd | 1 | 119,225 | 2.2 | 13.1 | 17.0 | 43.1 | 2 |
| Skewed | 69275bd | 2 | 139,969 | 1.9 | 11.0 | 14.1 | 33.8 | 0 |
| Skewed | 69275bd | 3 | 139,744 | 1.9 | 10.9 | 14.2 | 34.2 | 0 |
| Skewed | 58cc3bc5 | 1 | 38,263 | 0.9 | 700.4 | 753.7 | 814.3 | 0 |
| Skewed | 58cc3bc5 | 2 | 38,425 | 0.9 | 684.0 | 757.8 | 859.8 | 0 |
| Skewed | 58cc3bc5 | 3 | 39,400 | 0.9 | 663.6 | 725.0 | 774.4 | 1 |
| Skewed, with the option | 69275bd | 1 | 119,130 | 2.2 | 13.4 | 17.4 | 33.3 | 2 |
| Skewed, with the option | 69275bd | 2 | 137,590 | 1.9 | 11.5 | 15.0 | 33.2 | 1 |
| Skewed, with the option | 69275bd | 3 | 130,618 | 2.0 | 12.1 | 15.6 | 38.1 | 1 |
| Skewed, with the option | 58cc3bc5 | 1 | 124,874 | 2.1 | 12.3 | 16.0 | 48.8 | 0 |
| Skewed, with the option | 58cc3bc5 | 2 | 122,193 | 2.1 | 12.7 | 16.4 | 47.2 | 0 |
| Skewed, with the option | 58cc3bc5 | 3 | 132,876 | 2.0 | 11.7 | 15.1 | 51.3 | 0 |

The loop ran for 15 to 16 s, which include the mix's warm-up and checks, and had no error. It took 5,963, 6,380 and 5,548
snapshots on 69275bd, and 8,810, 9,265 and 9,218 on 58cc3bc5. The virtual CPUs waited 2.63, 0.71 and 1.05 s for the host
in the rounds of 69275bd, and 1.88, 1.79 and 0.89 s in those of 58cc3bc5.

## Ratios of the medians

- **Uniform: 0.95.** 58cc3bc5 was slower in every round, although the ranges overlap.
  The cause was not investigated.
- **Snapshot loop: 0.54.** Snapshots of several shards now
  [delay the acknowledgement of commits](bugs/snapshot-has-later-commit-without-earlier.md). On 69275bd this run was faster than
  the first, which directly follows the load, so compare the commits within one load, and not the loads with each other.
- **Skewed: 0.27,** at 62 times the p99. Tables no longer have [speculative increments](speculative-increments.md) by default.
- **Skewed, with the option: 0.96,** which is within the range of 69275bd. That commit speculates in both skewed runs.

Lower snapshot rates, fewer clients on skewed keys, escrow, faults, the peers and the fleet were not measured.
