# Measurements of the release

Commit 7b685c9, built by `make build` (ThinLTO and the execution profile), with default settings. The
machine is an otherwise idle 32-core AMD EPYC virtual machine, with the servers on cores 0 to 15 and the
clients on 16 to 31. Every figure is from one run, and every audit was exact.

## Events

`bench/cluster/latency_events.py --events NAME` offers 60% of the rate that the new cluster reached in
5 s, for 8 s (`add_worker`: 40,000/s for 24 s). **The host was overloaded during the first eight rows:**
the virtual CPUs waited 136 s for it in 238 s, against 1 s in 224 s for the next seven. It is not known
which of the eight were affected.

| Event | Offered tps | Served | p99, ms | Slowest, ms | Retried, unknown, failed | |
|---|---|---|---|---|---|---|
| none | 77,792 | 106% | 2,113.5 | 2,174 | 0, 0, 0 | |
| kill | 79,641 | 101% | 180.2 | 251 | 366, 4, 0 | |
| kill_with_leader | 55,226 | 100% | 790.5 | 846 | 317, 16, 0 | |
| pause | 74,778 | 92% | 602.1 | 657 | 293, 48, 0 | |
| isolate | 33,019 | 100% | 148.5 | 249 | 364, 6, 0 | |
| cut_from_coordinators | 36,090 | 100% | 438.3 | 535 | 312, 18, 0 | |
| throttle | 89,629 | 100% | 598.0 | 664 | 115, 13, 0 | Suspected after 0.6 s |
| hung_disk | 87,612 | 100% | 183.3 | 259 | 19, 23, 0 | Suspected after 1.9 s |
| sigterm | 86,724 | 100% | 111.1 | 166 | 0, 0, 0 | |
| rejoin | 95,625 | 100% | 195.6 | 307 | 0, 0, 0 | |
| kill_coordinator | 97,278 | 100% | 606.2 | 1,310 | 119, 137, 0 | |
| moves | 99,097 | 100% | 28.5 | 143 | 0, 0, 0 | 30 moves, 0 refused |
| add_worker | 40,000 | 100% | 11.6 | 119 | 0, 0, 0 | Rebalanced in 8 s |
| heavy_1 | 96,337 | 100% | 1,015.8 | 1,116 | 0, 0, 0 | 3 x 57014, coordinator 485 MiB, worker 1,157 MiB |
| heavy_40 | 93,934 | 43% | 4,423.7 | 4,697 | 0, 0, 0 | 120 x 57014, coordinator 1,098 MiB, worker 1,182 MiB |
| none, `--seconds 160` | 98,653 | 100% | 737.3 | 933 | 0, 0, 0 | The virtual CPUs waited 2 s |

The last row has a p99 of 737 ms without an event and on a quiet host. Its offered rate is about that of
the slow runs under [CPU per transaction](#cpu-per-transaction), so a queue may form while background
threads are busy. No timeline was recorded to confirm this.

## Variants, escrow and faults

`bench/cluster/mix_targets.py --sections variants escrow faults`, with runs of 7 s:

| Load | Clients | Transactions/s | p50, ms | p99, ms | Checkout's p99, ms |
|---|---|---|---|---|---|
| Uniform keys, directly after the load (`warm-up`) | 512 | 102,874 | 3.1 | 23.7 | 31.5 |
| Uniform keys, simple protocol | 512 | 170,526 | 2.1 | 11.6 | 16.3 |
| Uniform keys, 58 moves | 512 | 154,368 | 2.1 | 16.1 | 24.3 |
| Transfers | 32 | 19,654 | 1.6 | 2.8 | |
| Skewed keys, escrow | 448 | 172,539 | 1.8 | 12.7 | 19.7 |
| Transfers, escrow | 384 | 97,791 | 3.8 | 7.5 | |
| Checkouts of one listing, escrow | 192 | 37,349 | 5.1 | 9.4 | 9.4 |

The faults ran with continuous moves at 72,012 transactions/s. That is 70% of the warm-up's rate, but
only 42% of the highest uniform rate above.

| Killed | Served | p99, ms | Slowest, ms | Longest stall, s | Failed | Unknown | Moves, refused |
|---|---|---|---|---|---|---|---|
| Coordinator | 100.6% | 712.7 | 1,414 | 0.15 | 0 | 0 | 75, 0 |
| Worker | 101.0% | 204.8 | 267 | 0.05 | 0 | 34 | 95, 19 |

## Overload and a sell-out

`bench/cluster/overload.py --threads=6 --warmup=2 --duration=7`, directly after `tessera bench load`.
No transaction was retried. The waiters halved the rate and tripled the p99 in this run.

| Clients | Transactions/s | p99, ms |
|---|---|---|
| 512 | 115,492 | 21.9 |
| 2,048 | 153,361 | 49.9 |
| 512, beside 1,000 waiters for one row | 59,219 | 69.1 |

`bench/cluster/sell_out.py` sold exactly its 10,000 tickets, in 10.7 s without escrow and 11.1 s with it.

## CPU per transaction

`bench/cluster/mix_cpu.py FLAGS...` ran these in order on one cluster, for 15 s each. The virtual CPUs
waited 13 s in 177 s. The parts are the coordinators' loops, the workers' loops, the log threads and the others.

| Flags | Transactions/s | p50, ms | p99, ms | CPU, µs | Parts, µs | Queued, µs | Switches | Cores |
|---|---|---|---|---|---|---|---|---|
| `-c 512 -j 6 --uniform` | 99,283 | 3.3 | 22.5 | 145 | 45+51+6+43 | 40 | 0.40 | 14.4 |
| | 158,458 | 2.0 | 16.3 | 90 | 35+45+4+5 | 8 | 0.23 | 14.2 |
| | 173,222 | 2.0 | 13.6 | 84 | 33+42+4+5 | 7 | 0.20 | 14.5 |
| `-c 256 -j 6` | 150,362 | 1.3 | 7.6 | 97 | 38+48+5+6 | 8 | 0.25 | 14.5 |
| | 94,345 | 1.7 | 13.5 | 152 | 49+57+8+39 | 35 | 0.57 | 14.4 |
| | 156,566 | 1.2 | 9.9 | 91 | 36+46+4+4 | 5 | 0.26 | 14.3 |
| `-c 512 -j 6 --uniform --rate 10000` | 9,969 | 1.0 | 3.1 | 439 | 133+187+106+14 | 229 | 11.02 | 4.4 |
| `-c 1 --uniform` | 1,712 | 0.6 | 1.7 | 1,155 | 500+356+231+67 | 285 | 25.81 | 2.0 |

In the two slow runs, the other threads took about 40 µs instead of 5. Flushes and compactions are the likely
cause, which no profile has confirmed. A sustained rate includes such periods: the means are 143,654 with
uniform keys and 133,758 with skewed keys.

## Bulk operations and backups

`bench/sql/bulk_operations.py`, with 5 million orders, one load and five runs of each query:

| Operation | Median | Range |
|---|---|---|
| `COPY`, rows/s | 610,883 | |
| `count(*)`, ms | 40 | 40 to 58 |
| `GROUP BY`, 4 groups, ms | 90 | 90 to 92 |
| `GROUP BY`, 1 million groups, ms | 811 | 758 to 838 |
| The same by the distribution column, ms | 106 | 101 to 110 |

The default marketplace is 966.9 MB as text, and its backup takes 123 MiB. The cluster had no other load.

| Command | Time, s | MB/s |
|---|---|---|
| `tessera bench load` | 8.0 | |
| `tessera backup DIRECTORY` | 5.6 | 176 |
| `tessera restore DIRECTORY`, into a new cluster | 6.3 | 159 |
| `tessera check`, of the original and the restored cluster | 3.1 and 2.3 | |
