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
| Point plans alone, by their setting | Coordinator, user | 34.3, 34.2, 33.9, 26.1 | 31.1, 30.3, 29.6, 25.0 |
| | The same with `--mix procedures` | 31.5, 33.6, 26.0, 26.2 | 31.6, 32.3, 25.0, 26.1 |
| Retained and merged pages | Coordinator, user | 34.8, 34.0, 31.0, 29.7 | 32.6, 30.8, 27.9, 26.5 |
| | Workers, user | 106, 109, 109, 99 | 101, 99, 95, 86 |
| | All | 214, 235, 212, 200 | 219, 226, 186, 179 |
| Code in huge pages | Workers, user | 116, 92, 88, 94 | 84, 84, 82, 82 |
| | All | 214, 195, 178, 188 | 196, 176, 168, 173 |

**Point plans** use the ordinary functions to route and encode, and then free the statement's context. Only a stream and a decoder wait
for the response. The unchanged workers also differed by 2 to 9% in the runs of the setting, so the true gain is about 5% of the coordinator's
user time. With the reused messages, its allocations fell from 67 to 43 per transaction. Point plans on workers and a flat request format were not
built: the profile gives them at most 4%.

**Retention** raised a worker from 175 to 245 MiB, of which 220 were in huge pages. Its first two runs include the merging. In one run
at 4,000 transactions/s, the p99 rose from 5 to 11 ms for 2 s at about that time.

**Code** needs segments aligned to 2 MiB. `MADV_COLLAPSE` then merges it in the page cache, so all nodes of a machine share it, and profilers
keep their symbols. A kernel or file system without that support keeps small pages. The execution profile already groups hot code, so a release probably gains less.

| Not kept | Result |
|---|---|
| Merge the pages, but keep returning freed ones | Three quarters were split again within 20 s |
| Never return pages | Workers of 400 MiB, also when idle, and the first 64 MiB stay in small pages |
| Larger thread caches in jemalloc | Within the noise |
