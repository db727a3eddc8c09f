# The cost of the correctness fixes

69275bd precedes the fixes, and af04576 has them. Fixes after af04576 were not measured. Both were built by `make build`,
and ran in turn, 69275bd first, on a virtual AMD EPYC machine with 32 cores and 126 GiB that ran nothing else.
Each round took 80 to 83 s on a new cluster with default settings:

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
| Uniform | 69275bd | 1 | 135,831 | 2.5 | 15.3 | 19.5 | 36.1 | 0 |
| Uniform | 69275bd | 2 | 151,478 | 2.2 | 13.9 | 17.7 | 31.5 | 0 |
| Uniform | 69275bd | 3 | 151,114 | 2.2 | 13.7 | 17.2 | 30.7 | 0 |
| Uniform | af04576 | 1 | 141,299 | 2.4 | 14.1 | 17.8 | 34.1 | 0 |
| Uniform | af04576 | 2 | 147,805 | 2.3 | 14.0 | 17.8 | 37.0 | 0 |
| Uniform | af04576 | 3 | 162,689 | 2.1 | 12.7 | 16.1 | 41.5 | 0 |
| Snapshot loop | 69275bd | 1 | 161,695 | 2.2 | 12.2 | 15.6 | 30.2 | 0 |
| Snapshot loop | 69275bd | 2 | 172,778 | 2.0 | 11.6 | 14.7 | 45.4 | 0 |
| Snapshot loop | 69275bd | 3 | 173,312 | 2.0 | 11.7 | 15.0 | 32.4 | 0 |
| Snapshot loop | af04576 | 1 | 93,906 | 3.2 | 23.6 | 29.3 | 50.6 | 0 |
| Snapshot loop | af04576 | 2 | 91,725 | 3.3 | 23.2 | 28.5 | 48.3 | 0 |
| Snapshot loop | af04576 | 3 | 93,065 | 3.3 | 22.9 | 28.8 | 53.9 | 0 |
| Skewed | 69275bd | 1 | 149,034 | 1.8 | 10.4 | 13.7 | 45.7 | 1 |
| Skewed | 69275bd | 2 | 155,001 | 1.7 | 9.9 | 13.2 | 40.5 | 1 |
| Skewed | 69275bd | 3 | 169,695 | 1.6 | 9.6 | 12.5 | 28.6 | 2 |
| Skewed | af04576 | 1 | 40,656 | 0.9 | 655.4 | 716.8 | 801.8 | 1 |
| Skewed | af04576 | 2 | 40,336 | 0.9 | 647.2 | 716.8 | 783.6 | 0 |
| Skewed | af04576 | 3 | 43,862 | 0.9 | 598.0 | 675.8 | 736.3 | 0 |
| Skewed, with the option | 69275bd | 1 | 122,298 | 2.1 | 13.1 | 16.8 | 42.0 | 2 |
| Skewed, with the option | 69275bd | 2 | 143,306 | 1.8 | 11.1 | 14.2 | 40.2 | 2 |
| Skewed, with the option | 69275bd | 3 | 178,762 | 1.6 | 9.0 | 11.7 | 23.2 | 1 |
| Skewed, with the option | af04576 | 1 | 148,555 | 1.8 | 10.2 | 13.2 | 30.0 | 1 |
| Skewed, with the option | af04576 | 2 | 146,103 | 1.8 | 10.9 | 14.3 | 32.8 | 1 |
| Skewed, with the option | af04576 | 3 | 150,674 | 1.8 | 10.6 | 13.7 | 42.8 | 0 |

The loop ran for 15 to 16 s, which include the mix's warm-up and checks, and had no error. It took 6,440, 6,180 and 7,175
snapshots on 69275bd, and 10,243, 9,795 and 10,990 on af04576. The virtual CPUs waited 2.75, 0.72 and 0.41 s for the host
in the rounds of 69275bd, and 0.76, 1.27 and 0.47 s in those of af04576.

## Ratios of the medians

- **Uniform: 0.98,** which is within the range of 69275bd.
- **Snapshot loop: 0.54.** Snapshots of several shards now
  [delay the acknowledgement of commits](bugs/snapshot-has-later-commit-without-earlier.md). On 69275bd this run was faster than
  the first, which directly follows the load, so compare the commits within one load, and not the loads with each other.
- **Skewed: 0.26,** at 65 times the p99. Tables no longer have [speculative increments](speculative-increments.md) by default.
- **Skewed, with the option: 1.04,** which is within the range of 69275bd. That commit speculates in both skewed runs.

Lower snapshot rates, fewer clients on skewed keys, escrow, faults, the peers and the fleet were not measured.
