# The measurements of release 0.1

These were the two pages of figures in the manual at commit 2173ca1, with the fleet runs of the shared
transport added. Many cells come from different builds, and the first ratios to Citus were not measured
side by side. docs/performance.md has the current figures.

## Benchmarks

This page covers one machine. scale.md covers many machines and large data, and
moves.md shard moves.

The cluster has 4 workers, 2 coordinators, 2,048 shards with 3 replicas, and the default data size of
workload/, which fits in memory. It runs on 16 cores of a 32-core AMD EPYC virtual machine
(family 25), with one disk and loopback, and the clients on the other 16. Every audit was exact.

### The marketplace mix

`bench/run marketplace/mix_targets --seconds 8` starts a cluster, warms it up, and runs each load and then PostgreSQL.
Cells list three such runs. The host was overloaded during the second: the virtual CPUs waited 320 s
for it, against 32 s and 3 s. Runs this short may contain no compaction; a separate run of 60 s with
uniform keys reached 118,281 transactions/s at a p99 of 17 ms. One separate run of `bench/run marketplace/mix_cpu` with skewed
keys and 96 clients reached 68,350, which the runs here do not reproduce.

Every throughput target requires a p99 under 20 ms. Ratios and verdicts use medians. **These ratios to Citus
were not measured side by side; those that were are lower.** They use its best earlier figures on the same kind of machine, without
replicas: 11,358 transactions/s with uniform keys, 10,381 with skewed keys, and 988 transfers/s.

| Load | Clients | Transactions/s | p99, ms | Target | Result |
|---|---|---|---|---|---|
| Uniform keys | 512 | 121,150 / 100,399 / 114,666 | 15 / 21 / 17 | 10x Citus | 10.1x, within the noise |
| | | | | 2x PostgreSQL | **Missed:** 1.9x (2.5 / 1.7 / 1.9) |
| Skewed keys | 96 | 47,728 / 43,500 / 52,741 | 15 / 19 / 11; checkout 33 / 42 / 33 | 5x Citus | **Missed:** 4.6x |
| | 72 | 41,613 / 39,046 / 34,109 | 7 / 7 / 9; checkout 12 / 12 / 17 | | |
| Skewed keys, escrow | 448 | 91,084 / 109,616 / 113,514 | 19.5 / 14 / 13; checkout 25 / 19.5 / 17 | 10x Citus, checkout's p99 under 20 ms | 10.6x; the first run misses both |
| Transfers | 32 | 7,835 / 9,473 / 9,846 | 21 / 18 / 16 | 3x Citus | 9.6x |
| Transfers, escrow | 384 | 52,573 / 35,069 / 59,938 | 14 / 26 / 10 | 30x Citus | 53x |
| Checkouts of one listing, escrow | 192 | 20,756 / 7,450 / 22,170 | 16 / 43 / 16 | 20,000/s | Met in two runs |
| Uniform keys, simple protocol | 512 | 116,188 / 63,989 / 121,084 | 15 / 37 / 14 | 75% of prepared | 96 / 64 / 106% |
| Uniform keys, continuous moves | 512 | 76,020 / 60,149 / 80,140 | 26 / 39 / 29 | 90% of the rate without | **Missed:** 63 / 60 / 70% |


Each line is one run. `gnuplot bench/failures/latency_plot.gnuplot` draws the plot, and contains its figures.

#### PostgreSQL and the baseline

PostgreSQL 15 is one node without a replica, on the same cores, with `fsync` on, 16 GB of `shared_buffers`
and a `max_wal_size` of 12 GB. The commit in `bench/BASELINE` alternated with the runs above, through
`TESSERA_BINARY=PATH bench/run marketplace/mix_targets --seconds 8 --sections mix --uniform-clients 320 --skewed-clients 32`.
The client counts of both come from earlier measurements.

| Server | Keys | Clients | Transactions/s | p99, ms | Checkout's p99, ms | Tessera's ratio |
|---|---|---|---|---|---|---|
| PostgreSQL | Uniform | 128 | 49,003 / 60,573 / 61,580 | 9 / 7 / 7 | 11 / 9 / 9 | 1.9 |
| | Skewed | 64 | 41,607 / 42,694 / 46,565 | 7 / 9 / 7 | 92 / 98 / 84 | 1.1 |
| Baseline | Uniform | 320 | 68,571 / 66,905 / 63,288 | 17 / 18 / 25 | 20 / 22 / 34 | 1.7 |
| | Skewed | 32 | 19,566 / 18,760 / 19,745 | 7 / 8 / 8 | 18 / 19 / 20 | 2.4 |

#### Moves and a killed node

The same script offers 70% of each run's highest uniform rate (88,804 / 70,279 / 98,521 per second)
for 10 s, moves one shard after another, and kills a node after about 3 s. The node stays down. Latency
includes the wait for a free client. A stall is a period below half the offered rate.

| Killed | Share of the offered rate | p99, s | Longest stall, s | Failed | Unknown outcomes |
|---|---|---|---|---|---|
| One of 2 coordinators | 58 / 40 / 64% | 5.0 / 6.9 / 4.6 | 0.15 / 2.0 / 0.10 | 0 | 231 / 139 / 174 |
| One of 4 workers | 67 / 17 / 70% | 3.5 / 9.0 / 3.2 | 2.4 / 10 / 2.2 | 0 | 14 / 8 / 12 |

**The target of 90% is missed.** Continuous moves alone lower the capacity below the offered rate, so
the p99 is mostly the growing queue.

#### Overload, transaction ids and memory

These are separate runs of 2.5 to 6 s, on slightly earlier builds.

| Load | Command | Target | Result |
|---|---|---|---|
| 2,048 clients instead of 512 | `bench/run marketplace/overload` | 80% of the throughput | 86 to 98%, p99 72 to 84 ms. The admission limit was 64; today's 256 is unmeasured |
| 1,000 waiters for one row | The same | Other rows keep their p99 | 14 to 15 ms with and without |
| Each write asks for its id | `tessera bench run --request-ids` | At most 25% below `placeholder` | `routed` -11 to +4%, `unrouted` -17 to -21% |
| A sell-out | `bench/run locks/sell_out` | Stops at zero | Exactly zero, with and without escrow |
| 10,000 idle connections | `bench/run connections/idle_connections` | Under 500 MB | The coordinator grows from 49 to 103 MB |

### Roofline

CPU per transaction of the uniform mix, all replicas included. The roofline multiplies operation counts
by unit costs, three of which are estimates. `bench/run marketplace/mix_cpu " -c 512 -j 6 --uniform"` measures the total,
and a profile divides it approximately. The journal has the derivation.

| Component | Roofline, µs | Measured, µs |
|---|---|---|
| Coordinators' sockets | 25 | 33 |
| Sessions, plans and commit driver | 9 | 16 |
| Workers' sockets and replication messages | 10 | 22 |
| Executor, locks and log entries | 23 | 33 |
| Row cache and write buffers | 5 | 6 |
| Log syncs | 5 | 6 |
| Flushes and compactions | 9 | 9 |
| **Total** | **86** (186,000/s on 16 cores) | **124** |

That is 1.44 times the roofline, and **misses** the aim of 1.3. Half of the difference is in the kernel
(smaller batches, and waking readers), and half is spread over cache misses on per-shard state.

With skewed keys, the hottest listing is in 1.26% of the transactions, so its lock caps the mix at
79 divided by the hold time. That time is 12 network hops and no sync, about 1.3 ms on loopback, which allows
about 61,000 transactions/s. That trace predates the polling of event loops (hot-rows.md).

### Against Citus

Citus 14.0.1 on PostgreSQL 17.10 has 4 workers, 32 shards, **no replicas**, and clients on all five
nodes. Both systems have the same 16 cores, and alternate in runs of 8 s with `tessera bench` as the client.
The machine was otherwise idle, but its hypervisor withheld up to 9% of the CPU time.

| Load | Clients, Citus and Tessera | Citus, transactions/s | Tessera, transactions/s | Tessera's p99, ms | Ratio per round |
|---|---|---|---|---|---|
| Uniform keys | 96, 512 | 10,740 / 10,149 / 11,554 | 93,468 / 77,332 / 91,604 | 23 / 31 / 26 | 8.7 / 7.6 / 7.9 |
| Skewed keys | 64, 96 | 10,127 / 9,204 / 10,186 | 47,442 / 40,686 / 41,358 | 12 / 15 / 17 | 4.7 / 4.4 / 4.1 |
| Skewed keys, escrow in Tessera | 64, 512 | 6,127 / 9,042 / 9,234 | 89,255 / 86,847 / 91,858 | 25 / 26 / 28 | 14.6 / 9.6 / 9.9 |

Citus's p99 was 39 to 100 ms. **Side by side, the medians miss all three targets.** Tessera loses more than
Citus when it shares its cores: while unrelated processes used 10 to 22 of the 32, the ratios were 2.5 to 2.8, 1.4
to 1.7, and 4.3 to 5.7.

### Bulk operations

`bench/run sql/bulk_operations` on 5 million orders, with the servers on 16 cores of an idle machine. The
figures are from three new clusters: one load and the median of five queries on each. The peers have no
replicas, and were measured earlier on the same kind of machine, so the ratios are rough. The script takes
several connection strings to time servers alternately.

| Operation | Tessera | Better peer | Ratio |
|---|---|---|---|
| `COPY`, rows/s | 517,000, 649,000, 667,000 | 408,000 (Citus) | 1.3 to 1.6 |
| `count(*)`, ms | 45, 45, 44 | 136 (Citus) | 3.0 |
| `GROUP BY`, 4 groups, ms | 134, 134, 134 | 245 (Citus, 1 group) | 1.8 |
| `GROUP BY`, 1 million groups, ms | 910, 1,068, 864 | 3,000 (PostgreSQL) | 2.8 to 3.5 |
| The same by the distribution column, ms | 151, 153, 149 | | |

`bench/cluster/mix_variants.sh -c 320 -j 12 -T 4` on the same clusters ran the uniform mix at 30,000
transactions/s while one client repeated a `GROUP BY` over all orders without a pause:

| | p50, ms | p99, ms |
|---|---|---|
| Without the report | 1.3, 1.4, 1.3 | 4.2, 10.2, 13.3 |
| With it | 4.8, 4.1, 3.4 | 18.8, 14.0, 13.4 |

The target of twice the better peer is **missed** for `COPY` and for `GROUP BY` with few groups. A report
should raise the p99 by less than 2x; it did in two of the three runs.

### Recovery

`bench/run failures/fault_targets --repeats 3 --load-seconds 16`, with the cluster and the skewed mix on 8 cores.
This section's figures predate the parallel commit.

| Fault | Until | Time |
|---|---|---|
| A coordinator is killed with 3,000 prepared transactions, half of them decided | All their rows are written again | 0.11 to 0.19 s |
| The same coordinator goes silent instead | The same | 3.0 to 3.7 s |
| A worker is killed | Its 512 shards are written again | 1.4 to 1.5 s |
| All nodes are killed, and answer again | 500 transactions have final verdicts | 0.8 to 1.4 s |

The last one includes replaying the log. It took 5.2 s in a run with one event loop per worker.

A deadlock of 2 to 5 transactions on different shards is broken in a median of 5 to 6 ms, and at most
13 ms in 400 cycles (`bench/run locks/deadlock_latency`, the same machine).

moves.md has the figures for shard moves.

## Scale

All runs have 2,048 shards with 3 replicas. A run counts only if the audit is exact and the acknowledged
orders equal the stored ones. benchmarks.md has the figures for one machine, and
operations.md the sizing advice.

The machines are virtual. **Their network has a round-trip time of 2 to 4 ms, and its tunnels use
the machines' own cores.** They were deployed with
`start-nodes`, and each coordinator's machine also ran
`tessera bench run --generators N --generator-index I`.

### 40 workers

Each worker has 8 cores and 2 event loops.

**Under faults.** The skewed mix with escrow held 51,015 transactions/s for 10 minutes, while shards
moved, a coordinator was killed and a worker was destroyed. No transaction failed, and 103 had an unknown
outcome. Across the six generators, the median was 7 to 24 ms (2 to 6 round trips), p99 was 60 to 803 ms
(15 to 200 round trips), and the slowest transaction took 5.8 s. Replacing the destroyed worker's 157
replicas took 7.4 s.

| Failure | Result |
|---|---|
| A coordinator is killed with 3,000 commits in flight, 1,989 of them seen prepared | Every row was written again 1.7 s later, of which 0.6 s was a link delay that held the commits open |
| A 0.41 GB shard moves 4 times, beside 50,000 transactions/s | 6,900 to 7,560 writes/s on the shard, no error, longest pauses 115 to 156 ms |
| `MIX=transfer` | 354 transactions/s with its constant deadlocks; 51,842 with escrow |

### Peak and scaling

Workers have 4 cores, and coordinators 6, which they share with a generator of 1,800 clients. The settings
are the defaults, with TLS between the nodes, and the mix is uniform. Each figure is one run of 6 to 10 s,
which is too short to include compactions. Equal machines differ in speed by up to 80%.

| Workers | Coordinators | Transactions/s | Packets per transaction | Messages per packet of a worker |
|---|---|---|---|---|
| 5 | 2 | 78,000 | 0.7 | 4.0 |
| 10 | 3 | 118,000 | 1.3 | 2.5 |
| 20 | 6 | 188,000 | 2.0 | 1.8 |
| 40 | 12 | 332,000, 344,000 | 2.6, 2.8 | 1.4 |
| 40 | 18 | 468,000 | 2.3 | |

The limit is the CPU of the coordinators' machines. With 40 workers and 12 coordinators, the generators
report these ranges:

| Load | Median | p99 |
|---|---|---|
| Uniform, 50,000 transactions/s | 7 to 11 ms | 37 to 54 ms |
| Uniform, 344,000 transactions/s | 36 to 52 ms | 183 to 262 ms |
| Skewed without escrow columns, 163,000 transactions/s from 4,800 clients | 17 to 25 ms | 89 to 123 ms |

### 1,000 machines

One run, with 990 single-core workers in 10 zones, 7 coordinators with one event loop each, and 3 machines
for etcd and the controllers.

| Step | Result |
|---|---|
| From the start of the processes until every shard accepts writes | 10 s |
| `create_distributed_table` | 0.26 to 0.28 s |
| `count(*)` over 1 million orders on all shards | 92 and 117 ms |
| Skewed mix with escrow, 2,800 clients, 60 s including the failure below | 42,280 transactions/s; median 31 to 51 ms (8 to 13 round trips), p99 172 to 297 ms (43 to 74) |
| 5 shard moves under that load | 1.1 to 1.5 s each |
| One zone of 99 machines is destroyed under that load | The slowest transaction took 4.05 s. None failed, and 7 had an unknown outcome |
| Checks | 21 audits during the run and the final ones were exact; all 998,592 acknowledged orders were stored |

The first statement after the start failed once with a retryable 40001, because a shard was unavailable.

| Idle node | CPU, % of a core | Memory, MB | Sockets | Packets/s |
|---|---|---|---|---|
| Worker (3 samples) | 0.4 to 0.5 | 42 | 12 to 13 | 83 to 88 |
| Coordinator | 2.6 | 81 | 1,003 | 5,900 |
| Leading controller | 16.8 | 116 | 1,000 | 12,100 |
| Standby controller | 1.9 | 35 | 1,000 | 5,800 |
| etcd member | 2.6 to 3.1 | 44 to 46 | 18 to 20 | 73 |

A worker's cost does not grow with the cluster: in the simulation (`TESSERA_WORKER_COUNT`), an idle one sends
at most 67 messages/s to 15 peers among 40 workers, and 47 to 11 peers among 1,000. Controllers and
coordinators keep a connection to every worker, so their cost is linear.

### Hundreds of processes on one machine

`bench/run failures/many_processes` starts 300 workers and 8 coordinators in 1.6 to 3.7 s on 32 cores. Idle, all
processes together use 1.3 to 1.9 cores, and a worker at most 38 MB (up to 70 MB after a load). On 8 cores, 500
workers are ready in 10 to 14 s and idle on 2.9 cores.

With moves and kills, the mix keeps an exact audit at 300 workers, but runs only 746 transactions/s on 32
cores. The script's history check has not completed at this size:
moving the shards back between two faults exceeds its timeout of 120 s.

### Data larger than memory

`bench/run marketplace/large_data` ran the uniform mix for 30 minutes on one 8-core machine, with 25.6 million orders on
3 workers of 512 MiB each. The script evicts the table files from the page cache.

| Measure | Result |
|---|---|
| Transactions/s | 11,707; 10,473 to 13,084 per minute |
| p99 | 43 ms |
| Memory per worker | 338 to 369 MiB, with a peak of 435 |
| Table files | 11.5 GiB, growing to 14.5 with the new orders; 153 bytes per row and replica |
| I/O per transaction, all replicas together | 12.5 KB read, 1.6 KB of log and 4 KB of table files written |
| Write amplification | 8.6 during the load, 10.7 during the run |
| Restart until it serves | 1.7 s |

Apart from table rewrites and initial loads, a transaction must fit in the
memory budget; a larger one fails with 53200.

## Shard moves

`bench/run moves/shard_move` starts a cluster of 4 workers and 2,048 shards on one machine, for each
scenario. It needs pgbench and about 25 GB of disk.

`hot-shard` loads one shard with incompressible rows. While 64 connections offer it 8,000 inserts and
updates per second, it moves ten times to the worker without a replica. The pause is the longest
time between two commits. At the end, the row count and sums must match pgbench's log, and every
payload its MD5 digest. `slow-target` adds a worker that receives 3 MiB/s of copy and of log, and
makes 20% of the writes two-shard transactions. Every run had no client error and exact checks.

| Scenario | Machines | Time per move | Writes/s during moves | Longest pause per move |
|---|---|---|---|---|
| `hot-shard`, 4.52 GB, one run of ten moves | 16 cores of an idle machine | 26 to 30 s | 7,900 to 8,420 | 22 to 72 ms |
| `slow-target`, 50 MB, an earlier build | 8 cores | 117 s | 5,110 | 51 ms |
| `hot-shard`, 4.5 GB, ten moves, 160 clients | Separate | 62 to 200 s | 1,230 to 3,620 | 55 to 134 ms, twice above 100 |
| 0.41 GB, four moves, beside 50,000 transactions/s | Separate, 40 workers | | 6,900 to 7,560 | 115 to 156 ms |
| 20 MB, the target's disk limited to 2 MiB/s, 20% two-shard transactions | Separate | 203 s | 1,870 | 354 ms |

The target of 100 ms is met on one machine, and missed on separate ones. Those are virtual machines
with 8 cores and a round trip of about 4 ms, between which copies reach 50 to 75 MB/s. Their 4.5 GB run
slowed the writers because an event loop could then use only a quarter of the catch-up memory. It has
not been repeated without that limit.

With one move after another, the marketplace mix should keep 90% of its throughput. At peak load it does
not: see benchmarks.md. With 64 clients and skewed keys, an earlier
build kept a median of 94% of 23,000 transactions/s, and 83 to 99% in seven pairs of runs
(`bench/run moves/shard_move --scenarios main-job --seconds 10 --repeats 7`).

`bench/run moves/rebalance --load-seconds 130` grows a cluster from 4 to 8 workers under the skewed mix. In one
run of release 0.1, with the cluster and the load on the same 16 cores, 2,048 moves took 81 s, with no error and an
exact audit. Every worker ended within 5.5% of the
mean in shard count, bytes and load; the target is 10%. The mix ran 35,724 transactions/s before, 21,757
meanwhile (61%), and 23,108 afterwards, when twice as many workers shared the cores.

The simulation's `Cutover.*` tests cover what clients see, and `replication_simulation_test`'s `Move.*` tests
the copy and the catch-up.

## Replication alone

`replication_benchmark NEW_DIRECTORY 4 RATE PAYLOAD_BYTES SECONDS` runs 3 workers with 4 loops each
in one process, with 2,048 shards on 3 replicas and a state machine that stores nothing. The ranges
are of 3 runs on an AMD EPYC virtual machine with one virtio disk. CPU time covers all replicas.

| Offered load | Cores | CPU per entry | Commit p50 | Commit p99 |
|---|---|---|---|---|
| 150,000/s of 200 bytes | 16 | 47 to 48 µs | 0.8 to 1.0 ms | 7.4 to 9.2 ms |
| 150,000/s of 200 bytes | 4 | 22 µs | 1.4 to 1.8 ms | 14 to 17 ms |
| 1,000,000/s of 200 bytes | 16 | 8.3 to 8.5 µs | 4.6 to 5.7 ms | 20 to 24 ms |

A burst of 1 GB in 256 KiB entries commits in 2.6 to 3.7 s without loss of a lease. A new cluster
serves all shards 16 to 26 ms after its first map. The 683 shards of a stopped worker are served 3
to 6 ms after the map that reassigns them.
