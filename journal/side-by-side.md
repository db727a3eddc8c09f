# The side-by-side runs

The first ratios came from `bench/run marketplace/side_by_side --seconds 10` with the shipped binary of 2501f7f, on a
family 26 EPYC machine that ran nothing else. All four servers were up, and took turns. Release 0.1 was the fourth.

| Keys | Tessera, thousands/s | 0.1, thousands/s | 0.1's p99, ms | Ratio |
|---|---|---|---|---|
| Uniform, warm-up of 5 s | 226 | 207 | 14 | 1.09 |
| Uniform, 512 clients | 193, 148, 112 | 140, 140, 95 | 21, 20, 32 | 1.38, 1.05, 1.18 |
| Skewed, 384 and 96 clients | 117, 72, 112 | 58, 61, 60 | 12, 11, 11 | 2.03, 1.18, 1.87 |

The targets were 12 times Citus and 3 times PostgreSQL at a p99 under 20 ms. The medians are 10.0 and 2.5 at 21 ms, so
all three are **missed**.

Every server became slower from the warm-up to the third round: both versions of Tessera by half, Citus by 30% and
PostgreSQL by 38%. The machine's speed, or the other servers' checkpoints and compactions on the shared disk, could
explain that; neither was measured. The skewed rounds came last, so these runs do not give the ratio of skewed to
uniform keys.

The peers' settings were these. Citus had 4 GB of `shared_buffers` and a `max_wal_size` of 3 GB on each node, a
`deadlock_timeout` of 50 ms, an unlimited shared pool and no TLS. PostgreSQL had 16 GB and 12 GB, and 10 ms. Both had `jit` off.

## f42cea2 is slower at its peak than 5628c71

The same script and peers ran with the shipped binaries of f42cea2 and 5628c71, starting 8 s after both had been loaded.

| Keys | f42cea2, thousands/s | 5628c71, thousands/s | Ratio |
|---|---|---|---|
| Uniform | 105, 102, 91 | 136, 130, 140 | 0.77, 0.79, 0.65 |
| Skewed | 129, 122, 77 | 145, 126, 89 | 0.89, 0.97, 0.86 |

The first guess was that the old build does its compactions in the other servers' turns. So each build then ran alone, in turn
(`mix_cpu.py --buyers 200000 --seconds 24 " -c 512 -j 6 --uniform"`), and the loss remained:

| Build | Transactions/s | CPU of the first two runs, µs | Other threads, µs | Queued, µs |
|---|---|---|---|---|
| f42cea2 | 92,196; 81,919; 90,741 | 137, 150 | 15, 15 | 29, 34 |
| 5628c71 | 102,312; 107,927; 118963 | 128, 121 | 8, 8 | 15, 16 |

**The cause is not known, and nothing was bisected.** The changes between the two had each been measured alone on a busy machine, or
not against the mix at all. The suspects are these:

- Threads other than the loops take twice the CPU: paced flushes and compactions (b42526c), or the thread that faults in memory (55d66d2).
- Threads wait twice as long for a core. The nodes now share one scheduling group with each other and with the generator (f8f8771).
- The key directory (408c252), lock tokens (79ae69f) and the lease check of conditional votes (e7ed644) add work to the loops.
- The execution profile was recorded before the prefetching was removed from `task.h`, so it may no longer match many coroutines.

On another machine, f42cea2 reached 169,000 transactions/s, and held 100,000 for six minutes at a p99 of 9.6 ms, where 5628c71 had 737 ms.

The other workloads ran after the mix. Tessera's three rounds were 5,469, 5,347 and 3,985 for TPC-C; 214,052, 221,546 and 208,593 for
`oltp_point_select`; 22,910, 21,040 and 21,177 for `oltp_write_only`; and 2,373, 2,462 and 2,068 for `oltp_read_write`.

## Default hot rows and the short path together

`main_job --buyers 200000 --seconds 15` ran alternately on an idle machine, in thousands of transactions/s:

| Form | 2076f918 | 74ad569c |
|---|---|---|
| Uniform | 111, 124, 134 | 129, 148, 137 |
| Skewed, with 40 and 48 clients | 30, 37, 39 | 51, 50, 45 |

The uniform median gained 11%, including a new execution profile, and the ranges overlap. Runs on a busy machine had suggested 15 to 20% less
CPU time. Procedures went from 46 in an earlier run with 48 clients to 169 with 384. No client count was tuned again.
