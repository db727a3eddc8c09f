# The side-by-side runs

The manual's ratios come from `bench/cluster/side_by_side.py --seconds 10` with the shipped binary of 2501f7f, on a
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
