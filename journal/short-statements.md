# The CPU time of a short statement

## Problem

A transaction of the uniform mix costs about 120 µs, and the target is 70. An estimate gave precompiled point plans 12 to 15 µs.
A new profile did not support it. Shares of all samples, with three workers, one coordinator and 192 clients:

| Part | % |
|---|---|
| Coordinator in the kernel, mostly `send` | 14 |
| Coordinator's own code | 19 |
| Workers' operators and expressions | About 4 |
| The allocator | About 3 |

The hottest instructions of the coordinator were first accesses to an object or a frame after a wait. A response resumed
ten frames. A worker runs a cached statement without suspending, so its frames stay in the cache.

The workers also had only 12 of their 170 MiB in huge pages, although those were enabled. jemalloc returns a freed page within a second,
which splits the huge page around it.

## Method

The machine had a load of 30 to 45 on 32 cores, and equal builds on different cores differed by 25%. So the clusters of a comparison
ran at the same time on the same four cores, for four runs of 5 s with 100,000 buyers, built with `-O2` and no profile. That nearly doubles all
times, and the runs contain no compaction. Prefetching once gained on a busy machine and not on an idle one
([cpu-per-transaction.md](cpu-per-transaction.md)), and the same can hold here.

## Changes

| Change | Measure, µs per transaction | Without | With |
|---|---|---|---|
| Point plans, reused request messages and fewer frames | Coordinator, user | 32.8, 31.0, 27.4, 29.8 | 30.2, 29.1, 25.4, 26.4 |
| Retained and merged pages | Coordinator, user | 34.8, 34.0, 31.0, 29.7 | 32.6, 30.8, 27.9, 26.5 |
| | Workers, user | 106, 109, 109, 99 | 101, 99, 95, 86 |
| | All | 214, 235, 212, 200 | 219, 226, 186, 179 |

**Point plans** use the ordinary functions to route and encode, and then free the statement's context. Only a stream and a decoder wait
for the response.

**Retention** raised a worker from 175 to 245 MiB, of which 220 were in huge pages. Its first two runs include the merging.

| Not kept | Result |
|---|---|
| Merge the pages, but keep returning freed ones | Three quarters were split again within 20 s |
| Never return pages | Workers of 400 MiB, also when idle, and the first 64 MiB stay in small pages |
| Larger thread caches in jemalloc | Within the noise |
