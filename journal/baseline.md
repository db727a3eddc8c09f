# The first commit that does the main job

`bench/BASELINE` is d9fbc58, the first commit on which the workload ran from schema to audit without a
failover. The first attempt, minutes earlier, had lost a primary during the load (commit-protocol.md).

| Machine | Load | Transactions/s |
|---|---|---|
| 16 cores of an idle family 25 EPYC | Uniform, 320 clients | 64,075, 66,264, 66,390; p99 18 to 20 ms |
| The same | Skewed, 32 clients | 19,853, 20,061, 20,663; p99 7 ms |
| 6 cores of a family 26 EPYC | Uniform, 192 clients | 17,167, 20,534, 20,753; Citus in the same rounds 3,754, 4,640, 3,739 |
| 16 cores of a family 26 EPYC with 3 to 41% steal time | Uniform, 320 clients | 21,270, 7,584, 23,418; Citus 5,520, 2,514, 8,277 |

The only 16-core machine that had Citus was oversubscribed by its host whenever both were measured. In a
first attempt, at about 45% steal time, the baseline reached 6,320 to 7,222 and Citus 2,452 to 3,904,
after Citus had reached 11,366 in the minute before. That attempt was abandoned.

## Thread counts

One 7 s run each, uniform keys, on the idle machine. Coordinators and workers are nodes x loops.

| Coordinators | Workers | 128 clients | 384 clients | 1,024 clients |
|---|---|---|---|---|
| 2 x 4 (default) | 4 x 2 | 48,306 | 76,976 | 88,812 |
| 2 x 2 | 4 x 2 | 52,419 | 78,995 | 84,689 |
| 2 x 3 | 4 x 2 | 53,120 | 81,645 | 82,027 |
| 2 x 3 | 4 x 3 | 44,634 | 71,263 | 92,938 |
| 2 x 3 | 3 x 3 | 51,752 | 59,457 | 107,589 |
| 1 x 5 | 3 x 3 | 48,750 | 53,106 | 91,725 |

The p99 is under 20 ms only up to 384 clients with 4 x 2 workers. Two loops per coordinator do the work of
four, with two thirds of the CPU time, because their batches are larger. Runs of 15 s are slower than
these, probably because they include flushes. The kernel takes 63% of a coordinator's samples and 38% of
a worker's. In a worker's own code, the largest items are RocksDB seeks and the write buffer's B-tree.
