# The cost of the correctness fixes

69275bd precedes the fixes, and 19b52707 has them. Fixes after 19b52707 were not measured. Both were built by `make build`,
and ran in turn, 69275bd first, on a virtual AMD EPYC machine with 32 cores and 126 GiB that ran nothing else.
Each round took 79 to 83 s on a new cluster with default settings:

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
| Uniform | 69275bd | 1 | 145,413 | 2.3 | 14.4 | 18.7 | 35.8 | 0 |
| Uniform | 69275bd | 2 | 151,694 | 2.2 | 13.6 | 17.2 | 30.8 | 0 |
| Uniform | 69275bd | 3 | 151,368 | 2.2 | 13.6 | 17.0 | 31.8 | 0 |
| Uniform | 19b52707 | 1 | 140,284 | 2.4 | 14.7 | 18.6 | 41.6 | 0 |
| Uniform | 19b52707 | 2 | 148,027 | 2.3 | 13.8 | 17.4 | 38.1 | 0 |
| Uniform | 19b52707 | 3 | 141,952 | 2.4 | 13.8 | 17.2 | 31.5 | 0 |
| Snapshot loop | 69275bd | 1 | 169,524 | 2.1 | 11.8 | 14.8 | 28.8 | 0 |
| Snapshot loop | 69275bd | 2 | 177,176 | 2.0 | 11.3 | 14.4 | 29.3 | 0 |
| Snapshot loop | 69275bd | 3 | 167,730 | 2.1 | 11.8 | 14.8 | 28.9 | 0 |
| Snapshot loop | 19b52707 | 1 | 88,382 | 3.4 | 24.1 | 30.1 | 51.1 | 0 |
| Snapshot loop | 19b52707 | 2 | 87,488 | 3.5 | 24.1 | 29.4 | 58.1 | 0 |
| Snapshot loop | 19b52707 | 3 | 92,253 | 3.6 | 22.4 | 28.7 | 66.7 | 0 |
| Skewed | 69275bd | 1 | 145,893 | 1.8 | 10.9 | 14.3 | 34.8 | 1 |
| Skewed | 69275bd | 2 | 152,327 | 1.8 | 10.0 | 12.8 | 41.6 | 2 |
| Skewed | 69275bd | 3 | 160,107 | 1.7 | 9.5 | 12.2 | 33.9 | 2 |
| Skewed | 19b52707 | 1 | 40,063 | 0.9 | 659.5 | 725.0 | 818.0 | 0 |
| Skewed | 19b52707 | 2 | 39,119 | 0.9 | 684.0 | 741.4 | 776.8 | 2 |
| Skewed | 19b52707 | 3 | 41,244 | 0.9 | 639.0 | 696.3 | 742.6 | 0 |
| Skewed, with the option | 69275bd | 1 | 136,673 | 1.9 | 11.8 | 15.9 | 39.8 | 2 |
| Skewed, with the option | 69275bd | 2 | 151,826 | 1.8 | 10.0 | 12.9 | 26.8 | 0 |
| Skewed, with the option | 69275bd | 3 | 159,993 | 1.7 | 9.5 | 12.3 | 26.5 | 3 |
| Skewed, with the option | 19b52707 | 1 | 151,590 | 1.8 | 10.2 | 13.2 | 31.0 | 3 |
| Skewed, with the option | 19b52707 | 2 | 147,475 | 1.8 | 10.4 | 13.3 | 32.8 | 1 |
| Skewed, with the option | 19b52707 | 3 | 142,609 | 1.8 | 10.9 | 14.0 | 32.8 | 1 |

The loop ran for 14 to 15 s, which include the mix's warm-up and checks, and had no error. It took 6,446, 7,081 and 7,113
snapshots on 69275bd, and 10,211, 8,939 and 9,319 on 19b52707. The virtual CPUs waited 0.74, 0.32 and 0.48 s for the host
in the rounds of 69275bd, and 0.64, 1.17 and 0.48 s in those of 19b52707.

## Ratios of the medians

- **Uniform: 0.94.** 19b52707 was slower in every round, and its median is below the range of 69275bd, although the ranges overlap.
  The cause was not investigated.
- **Snapshot loop: 0.52.** Snapshots of several shards now
  [delay the acknowledgement of commits](bugs/snapshot-has-later-commit-without-earlier.md). On 69275bd this run was faster than
  the first, which directly follows the load, so compare the commits within one load, and not the loads with each other.
- **Skewed: 0.26,** at 66 times the p99. Tables no longer have [speculative increments](speculative-increments.md) by default.
- **Skewed, with the option: 0.97,** which is within the range of 69275bd. That commit speculates in both skewed runs.

Lower snapshot rates, fewer clients on skewed keys, escrow, faults, the peers and the fleet were not measured.
