# Measurements of the release

Commit 7b685c9, built by `make build` (ThinLTO and the execution profile), with default settings. The
machine is an otherwise idle 32-core AMD EPYC virtual machine, with the servers on cores 0 to 15 and the
clients on 16 to 31. Every figure is from one run, and every audit was exact.

## Events

`bench/run failures/latency_events --events NAME` offers 60% of the rate that the new cluster reached in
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

`bench/run marketplace/mix_targets --sections variants escrow faults`, with runs of 7 s:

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

`bench/run marketplace/overload --threads=6 --warmup=2 --duration=7`, directly after `tessera bench load`.
No transaction was retried. The waiters halved the rate and tripled the p99 in this run.

| Clients | Transactions/s | p99, ms |
|---|---|---|
| 512 | 115,492 | 21.9 |
| 2,048 | 153,361 | 49.9 |
| 512, beside 1,000 waiters for one row | 59,219 | 69.1 |

`bench/run locks/sell_out` sold exactly its 10,000 tickets, in 10.7 s without escrow and 11.1 s with it.

## CPU per transaction

`bench/run marketplace/mix_cpu FLAGS...` ran these in order on one cluster, for 15 s each. The virtual CPUs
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

`bench/run sql/bulk_operations`, with 5 million orders, one load and five runs of each query:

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

## The build f42cea2

The sections above are for 7b685c9. This one is for f42cea2, built by `make build`, on the same kind of machine with
the same cores. The virtual CPUs waited 11 s for the host in 1,282 s, 5 s of them during the first six events.
Every figure is from one run unless it says otherwise, and every audit was exact.

### Events

`bench/run failures/latency_events --buyers 200000 --output DIRECTORY --events NAME`. The files in
bench/results/latency are the timelines of these runs.

| Event | Offered tps | Served | p99, ms | Slowest, ms | Retried, unknown, failed | |
|---|---|---|---|---|---|---|
| kill | 78895 | 100% | 177.2 | 258 | 330, 13, 0 | |
| pause | 83310 | 100% | 313.3 | 409 | 342, 4, 0 | |
| kill_with_leader | 88840 | 100% | 230.4 | 303 | 324, 4, 0 | |
| kill_with_etcd_leader | 93866 | 100% | 1359.9 | 1416 | 326, 6, 0 | |
| isolate | 36793 | 100% | 159.7 | 274 | 365, 9, 0 | |
| cut_from_coordinators | 36599 | 100% | 469.0 | 581 | 309, 29, 0 | |
| sigterm | 95681 | 100% | 40.2 | 113 | 0, 0, 0 | |
| rejoin | 100030 | 98% | 360.4 | 411 | 0, 0, 0 | |
| throttle | 105464 | 100% | 643.1 | 707 | 41, 31, 0 | suspected after 0.6 s |
| hung_disk | 113865 | 100% | 264.2 | 289 | 65, 59, 0 | suspected after 2.0 s |
| add_worker | 40000 | 100% | 12.5 | 108 | 0, 0, 0 | rebalanced in 8 s |
| none | 112034 | 100% | 10.9 | 33 | 0, 0, 0 | |
| kill_coordinator | 106450 | 100% | 104.4 | 131 | 134, 122, 0 | |
| moves | 105199 | 100% | 17.7 | 113 | 0, 0, 0 | 30 moves, 0 refused |
| heavy_1 | 107763 | 100% | 14.6 | 87 | 0, 0, 0 | 3 x 57014, coordinator 394 MiB, worker 783 MiB |
| heavy_40 | 104674 | 96% | 350.2 | 395 | 0, 0, 0 | 120 x 57014, coordinator 318 MiB, worker 971 MiB |
| none, `--seconds 372 --buyers 500000` | 100464 | 100% | 9.6 | 178 | 0, 0, 0 | |

The rejoin is slower than at 7b685c9 (307 ms), and its p99 was still 251 ms in the last 100 ms. The cause was not
investigated. The timelines of kill, sigterm and moves each have a p99 of 88 to 106 ms seconds away from the event.

The long run served 100,000 transactions/s in each 10 s. The p99 of its 3,720 intervals of 100 ms has a median of 7 ms, a
90th percentile of 11 ms and a 99th of 35 ms. For each 10 s, these are the highest p99 and the number of intervals above 10 ms:

```
136/6 12/3 14/10 11/2 13/3 13/4 9/0 15/2 11/1 13/4 14/9 17/2 14/6 13/5 119/4 58/12 146/23 20/3 17/19
18/11 22/13 96/33 124/19 61/47 166/23 45/35 34/46 20/20 71/28 129/24 13/2 16/6 17/5 15/4 13/9 18/15 45/38
```

### Maintenance beside the mix

`bench/run maintenance/interference --buyers 200000 --workloads NAME...`, in this order on one cluster:

| Beside 95491 tps | Served | p50, ms | p99, ms | Retried | Running | Queued | |
|---|---|---|---|---|---|---|---|
| none | 100% | 1.4 | 8.6 | 0 | 5.5+6.7+0.8+1.1 | 0.4+0.8+0.5+0.9 | |
| reports | 100% | 1.1 | 5.6 | 0 | 5.3+7.2+0.8+0.4 | 0.2+0.4+0.6+0.5 | 3 x 2.08 s |
| backup | 100% | 1.4 | 8.8 | 0 | 5.4+6.7+0.9+1.2 | 0.4+0.8+0.7+1.1 | 1 x 8.85 s |
| copy | 100% | 1.5 | 9.7 | 0 | 5.6+7.1+0.8+0.9 | 0.3+0.5+0.5+1.0 | 1 x 6.54 s |
| local-index | 100% | 4.4 | 77.3 | 0 | 5.0+6.4+0.8+2.5 | 0.8+1.3+0.8+1.6 | 3 x 2.05 s |
| global-index | 100% | 1.8 | 25.3 | 0 | 5.4+6.9+0.7+1.4 | 0.5+0.7+0.6+1.2 | 2 x 3.35 s |
| rewrite | 100% | 2.0 | 86.0 | 0 | 5.3+6.6+0.8+1.5 | 0.5+0.9+0.7+1.2 | 1 x 6.42 s |
| create-as | 100% | 1.4 | 8.3 | 0 | 5.6+7.0+0.7+1.0 | 0.3+0.6+0.5+0.9 | 1 x 7.82 s |
| distribute | 100% | 1.4 | 12.4 | 0 | 5.6+7.0+0.8+0.9 | 0.3+0.6+0.6+0.8 | 1 x 0.79 s |
| concurrently | 100% | 1.5 | 14.7 | 0 | 5.5+7.0+0.8+1.0 | 0.3+0.6+0.7+0.9 | 1 x 0.79 s |
| insert-select | 100% | 1.5 | 13.9 | 0 | 5.5+7.1+0.8+0.9 | 0.3+0.5+0.5+0.9 | 1 x 6.80 s |
| update | 100% | 1.6 | 14.9 | 0 | 5.4+7.1+0.8+1.1 | 0.4+0.6+0.8+1.0 | 1 x 6.88 s |
| delete | 100% | 1.5 | 11.6 | 0 | 5.6+7.2+0.8+0.9 | 0.3+0.5+0.6+0.9 | 1 x 0.29 s |
| none | 100% | 1.2 | 5.7 | 0 | 5.6+7.2+0.8+0.6 | 0.2+0.4+0.5+0.6 | |

**The rows distribute, concurrently and delete do not measure their operation.** Their setup is the statement of
create-as or insert-select, which takes longer than the 6 s of the mix, so the operation almost certainly ran after the
mix. They need a larger `--seconds`, and the manual omits them. The other operations that took more than 6 s also
committed after the mix had ended, so their durations are lower bounds.

### Other loads

`bench/run marketplace/mix_targets --sections variants escrow`:

```
warm-up: 159662 tps, p50 2.2, p99 12.7, checkout 16.8
simple: 135516 tps, p50 2.5, p99 14.7, checkout 18.7
with moves: 141462 tps, p50 2.4, p99 14.5, checkout 18.8
  59 moves, 0 refused
transfer: 16059 tps, p50 1.9, p99 3.8, checkout 0.0
escrow skewed: 138735 tps, p50 2.2, p99 13.6, checkout 17.4
escrow transfer: 88395 tps, p50 4.2, p99 8.4, checkout 0.0
escrow one listing: 35925 tps, p50 5.2, p99 10.1, checkout 10.1
```

All but the warm-up are 4 to 21% below the single runs of 7b685c9. The builds did not alternate on one machine, so
this neither shows nor excludes a regression.

`bench/run maintenance/operations --operations copy --settle-seconds 1`, three loads of 5 million rows:

```
copy: 5.60 5.78 5.82 s (0.6+4.6+0.6+6.5 us/row)
```

`bench/run marketplace/mix_cpu --buyers 200000 --seconds 12 " -c 512 -j 6 --uniform --rate 10000"`:

```
9971 tps, p50 1.1, p99 4.1 ms, 465 us (137+197+100+31), queued 275, 10.86 switches, 4.6 cores
```

`bench/run marketplace/overload --threads=6 --warmup=2 --duration=7`, directly after `tessera bench load`:

```
512 clients: 168629 tps, p99 12.2 ms, 0 retries
2048 clients: 132312 tps, p99 52.7 ms, 0 retries
512 clients beside 1000 waiters: 174491 tps, p99 11.8 ms, 0 retries; the row had 334 commits/s and 999 waiters
512 clients beside 1000 incrementing clients: 59048 tps, p99 65.0 ms, 0 retries; the row had 25310 commits/s and 0 waiters
```

## The builds 86f400c8 and 6055dac4

[Performance](../docs/performance.md) has the figures and commands. They come from two machines of the same kind.

- **86f400c8:** the virtual CPUs waited 672 s for the host in 1,178 s, so its absolute rates and latencies are unreliable. Its ratios for TPC-C and sysbench
  were not repeated on a quiet host, and those for TPC-C and `oltp_write_only` are well below release 0.3's 1.1 and 1.6. A regression is not excluded.
- The day at 40,000 tps reported no failed check, but a timeout of 400 s ended it during the restore's checksums.
- The archive's cost is unknown: pairs of 3 s without and with it gave 21,364 and 31,748, 41,897 and 27,019, and 43,826 and 40,818 tps.
- **6055dac4:** the virtual CPUs waited 10 s in the 896 s of `main_job`. Release 0.3 ran under the same scripts, with its own load generator.
- The uniform run of 120 s was meant to include compactions, but `store_compacted_bytes_total` stayed below 1 MB on each worker.
  Its intervals of 10 s had 165, 155, 190, 189, 181, 193, 183, 178, 184, 191, 210 and 195 thousand tps.
- A killed coordinator gave a p99 of 465 ms at 81,507 tps, against 51 ms at 63,432 on release 0.3. The offered rate follows each cluster's peak, so the remaining
  coordinator may only be saturated. The host withheld 22 and 6 s during these runs. They were not repeated at equal rates.
- A rejoin gave 34 ms on both builds. In the run of 86f400c8 with 1,278 ms, latency was already rising before the event.
- docs/latency.svg showed f42cea2 and was removed. bench/results/latency still has that build's timelines.

## Releases 0.8 and 0.9

`bench/run marketplace/main_job --buyers 200000 --seconds 6` ran as an ordinary role, and then with `--superuser --forms uniform skewed`. The builds b67cecb7 (0.8)
and 1feef615 (0.9) alternated, both under the latter's scripts. Each cell lists runs 1, 2 and 3. Latencies are in ms.

**The host was overloaded:** in runs of 159 to 166 s, the 32 virtual CPUs waited 450, 723 and 965 s for it on 0.8, and 414, 965 and 252 s on 0.9.
The load changed within runs, so even the two rates of one ratio can be from different conditions. [Performance](../docs/performance.md#the-marketplace-mix) has a repetition
with f15a0048, in whose runs the virtual CPUs waited 2 to 17 s.

| Release | Form | Tessera, tps | p99 | Checkout p99 | PostgreSQL, tps | p99 | Checkout p99 | Ratio of each run | Ratio of medians |
|---|---|---|---|---|---|---|---|---|---|
| 0.9 | uniform keys | 91,138; 22,784; 28,487 | 25.0; 135.2; 103.9 | 35.6; 172.0; 133.1 | 52,294; 17,448; 18,608 | 8.8; 37.6; 34.3 | 10.2; 46.3; 43.3 | 1.74; 1.31; 1.53 | 1.53 |
| 0.9 | skewed keys | 50,328; 10,992; 50,831 | 43.3; 126.0; 43.8 | 80.4; 481.3; 65.3 | 41,525; 11,533; 45,036 | 5.2; 25.9; 4.3 | 20.4; 69.1; 16.6 | 1.21; 0.95; 1.13 | 1.21 |
| 0.9 | skewed, as procedures on both | 103,753; 33,565; 126,880 | 18.9; 60.7; 9.3 | 28.9; 80.9; 13.6 | 52,196; 15,134; 48,107 | 6.4; 24.3; 6.8 | 51.5; 99.3; 54.5 | 1.99; 2.22; 2.64 | 2.16 |
| 0.9 | skewed, with `speculative_increments` | 101,514; 21,450; 113,292 | 16.1; 121.3; 11.4 | 22.0; 161.8; 16.1 | 46,978; 11,706; 44,690 | 4.5; 28.3; 4.7 | 18.7; 104.4; 17.7 | 2.16; 1.83; 2.54 | 2.27 |
| 0.9 | superuser, uniform keys | 44,737; 42,837; 150,128 | 71.2; 74.8; 14.6 | 92.2; 99.3; 20.9 | 19,732; 20,284; 51,154 | 28.3; 29.2; 9.0 | 35.3; 36.6; 10.8 | 2.27; 2.11; 2.93 | 2.21 |
| 0.9 | superuser, skewed keys | 14,195; 13,562; 66,436 | 189.4; 157.7; 21.1 | 411.6; 409.6; 58.1 | 15,597; 23,379; 44,464 | 15.6; 11.7; 4.6 | 40.2; 30.3; 19.7 | 0.91; 0.58; 1.49 | 0.61 |
| 0.8 | uniform keys | 50,777; 30,663; 22,376 | 41.7; 82.4; 132.1 | 55.3; 97.8; 160.8 | 33,616; 23,909; 16,783 | 19.3; 23.2; 36.4 | 26.6; 28.9; 45.1 | 1.51; 1.28; 1.33 | 1.28 |
| 0.8 | skewed keys | 13,508; 9,458; 6,778 | 305.2; 454.7; 569.3 | 456.7; 655.4; 938.0 | 24,765; 16,648; 11,401 | 9.4; 15.7; 25.9 | 38.9; 54.3; 78.3 | 0.55; 0.57; 0.59 | 0.57 |
| 0.8 | skewed, as procedures on both | 42,864; 32,229; 23,907 | 31.4; 48.1; 81.9 | 41.2; 66.0; 107.5 | 22,502; 21,910; 16,370 | 16.0; 13.2; 20.4 | 99.8; 54.5; 58.6 | 1.90; 1.47; 1.46 | 1.47 |
| 0.8 | skewed, with `speculative_increments` | 33,348; 25,884; 24,904 | 54.3; 73.7; 77.8 | 72.2; 95.7; 98.8 | 25,647; 17,279; 12,512 | 9.3; 14.7; 20.2 | 35.8; 58.1; 57.9 | 1.30; 1.50; 1.99 | 1.50 |
| 0.8 | superuser, uniform keys | 51,301; 38,020; 37,555 | 68.1; 68.6; 73.7 | 91.1; 86.0; 94.7 | 27,651; 27,175; 23,440 | 25.1; 21.1; 24.6 | 31.7; 26.8; 30.1 | 1.86; 1.40; 1.60 | 1.40 |
| 0.8 | superuser, skewed keys | 33,328; 39,619; 10,336 | 75.8; 74.8; 456.7 | 175.1; 134.1; 634.9 | 36,983; 41,055; 13,215 | 7.0; 5.1; 20.5 | 22.8; 20.0; 66.0 | 0.90; 0.97; 0.78 | 0.90 |

## Claims and the timestamp quorum

41feb25b precedes both, and c1aaa509 has both. They ran alternately, three times each, with c1aaa509's scripts on an otherwise idle machine with 32 cores.
In a run of 183 s, its CPUs waited for the host for 1.0, 1.9 and 5.1 s (41feb25b) and 2.6, 7.3 and 1.1 s (c1aaa509).

`bench/run marketplace/main_job --buyers 200000 --seconds 6`:

| Build | Form | Tessera, transactions/s | p99, ms | PostgreSQL, transactions/s | Ratio of medians |
|---|---|---|---|---|---|
| 41feb25b | uniform | 132,981; 141,791; 113,935 | 14.7; 13.2; 15.2 | 59,806; 61,115; 49,390 | 2.22 |
| 41feb25b | skewed | 57,670; 78,748; 52,728 | 27.6; 18.9; 47.1 | 48,315; 46,254; 42,568 | 1.25 |
| 41feb25b | procedures | 128,316; 147,844; 119,357 | 12.5; 9.7; 10.3 | 54,704; 51,295; 45,885 | 2.50 |
| 41feb25b | speculative | 121,280; 129,428; 110,868 | 14.8; 10.5; 12.0 | 49,674; 47,776; 42,979 | 2.54 |
| c1aaa509 | uniform | 141,326; 132,767; 168,871 | 13.1; 13.8; 12.2 | 52,405; 49,683; 54,911 | 2.70 |
| c1aaa509 | skewed | 72,909; 50,134; 77,610 | 30.5; 52.2; 15.2 | 47,741; 41,296; 50,661 | 1.53 |
| c1aaa509 | procedures | 147,343; 133,841; 158,854 | 10.7; 11.6; 10.1 | 54,092; 45,941; 53,667 | 2.75 |
| c1aaa509 | speculative | 162,091; 127,363; 148,010 | 8.2; 9.6; 9.0 | 48,834; 41,437; 45,652 | 3.24 |

Only the speculative form's median lies outside the range of 41feb25b.

A draft of `bench/run marketplace/feature_costs`, which kept one slot through both runs that need it, gave these transactions/s, in the order of execution.
The last column has the lookups/s of the reader in its two runs.

| Build | Alone | Role | Reader | Alone | Slot | All three | Alone | Lookups/s |
|---|---|---|---|---|---|---|---|---|
| 41feb25b | 177,539 | 130,408 | 120,714 | 186,009 | 134,232 | 79,438 | 142,062 | 284; 329 |
| 41feb25b | 189,106 | 132,543 | 128,808 | 158,236 | 135,248 | 78,609 | 134,545 | 338; 330 |
| 41feb25b | 145,339 | 124,003 | 91,495 | 161,898 | 147,789 | 87,859 | 151,814 | 261; 335 |
| c1aaa509 | 157,799 | 147,183 | 158,387 | 155,734 | 141,082 | 169,546 | 162,283 | 385; 473 |
| c1aaa509 | 134,453 | 118,596 | 145,861 | 129,986 | 132,977 | 145,622 | 137,246 | 456; 359 |
| c1aaa509 | 145,140 | 156,610 | 208,937 | 196,966 | 169,894 | 166,128 | 174,067 | 388; 444 |

With all three, c1aaa509 averages 160,400. Alone, it averages 154,900, and 41feb25b 160,700. So the quorum's price is within the noise on one machine.
The role's share of 91% may be an effect of its position in the order, since the role with a reader and a slot loses nothing; no other order was run.

### Hot rows on c1aaa509

Three further runs of about 4 minutes had 31, 14 and 52 s of waiting for the host. [Performance](../docs/performance.md#hot-rows) has the on-sale of the first and the ledgers
of the second, which made no exclusive increment. In the on-sale, the busiest thread took 28.8 µs per checkout, and a sold-out `CALL` ran 70,964 times per second.
In the third, `bench/run locks/busy_table_ddl --repeats 1 --interval 4` was ended after 80 s, before the first sample of its 18,000 connections, so it has no result.

Each run also offered 4,116 transactions/s on hot rows, with 3,000 connections and a round trip of 7.2 ms, to three clusters side by side: with procedures, `speculate.sql` and `escrow.sql`.
A separate load generator was used. All nine clusters served at least 99% of that rate within 4 s of a cold start, a seller's row held for 5 s, a coordinator paused for 3 s, a price change,
and `ADD COLUMN`, which took 0.61 to 0.68 s at 48 to 55% of the rate. A timeout of 185 s ended all nine before a result for the next trigger, a move. The sell-out, the failover and the audit did not run.
On e98c3957, each form then recovered once from `ADD COLUMN`, a move, a sell-out and a failover, at 1,482 transactions/s with a round trip of 20 ms. Those audits were exact.

With the primary of shard 0 paused for 80 ms in each second, updates on other workers had a p99 of 5, 4 and 106 ms as an ordinary role, and 4, 4 and 92 ms as the superuser.
That cluster had two cores. The cause of the third run's latency is unknown.
