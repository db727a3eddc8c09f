# CPU per transaction

## Problem

The uniform mix ran 60,000 to 67,500 transactions/s on 16 cores. The target is 114,000, which leaves
140 µs of CPU for one transaction, all replicas included.

## How it was measured

`bench/run marketplace/mix_cpu " -c 512 -j 6 --uniform"` on an otherwise idle family 25 EPYC virtual machine, with
the servers on 16 cores. Runs last 8 s unless stated, and start right after the load. **Most cells are
one run**, and equal builds differed by up to 6%, so smaller differences mean little. The machine has
no performance counters; profiles use the timer.

## Roofline

A transaction has on average 1.78 client statements, 1.38 statements on workers, about 0.6 commit
messages and 1.4 log entries, each on three replicas. It writes 0.98 row versions three times, and
reads 1.4 times. The unit costs are those of runtime.md, replication.md and storage-engine.md, or
estimates where marked. The last column divides the measured totals by the shares of a profile that
was taken on a busy machine, so it is approximate.

| Component | Count | Unit, µs | Roofline, µs | Measured, µs |
|---|---|---|---|---|
| Client sockets: read, write, waking the client | 1.78 | 12 | 21 | 33, with the next row |
| Coordinator's side of worker links, in batches of 8 | 2 | 2 | 4 | |
| Sessions, plans and commit driver (estimate) | 1.78 | 5 | 9 | 16 |
| Worker's side of those links | 2 | 2 | 4 | 22, with the next row |
| Replication messages, in batches of 16, both sides | 2.8 | 2 | 6 | |
| Executor, locks and commit (estimate) | 1.38 | 8 | 11 | 33, with the next row |
| Log entries: encode, decode and apply three times | 1.4 | 8.3 | 12 | |
| Row cache reads, and buffer writes | 1.4, 2.9 | 2.3, 0.5 | 5 | 6 |
| Log syncs, about 6,000/s in all (estimate) | 0.05 | 90 | 5 | 6 |
| Flushes and compactions | 2.9 | 3 | 9 | 9 |
| **Total** | | | **86** | **124** |

That is 1.44 times the roofline, short of the aim of 1.3. Half of the difference is in the kernel:
real batches are smaller, and a write to a socket whose reader sleeps costs an interrupt, which is a
VM exit here. The other half is spread over cache misses on the state of 768 shards per loop; no
function outside the allocator and the row cache has 1% of the samples.

## First profile

At 183 µs: 24% in the coordinators' `sendto`, of which nearly half woke the receiver; 10% in RocksDB
point seeks and 2% in its short scans; 4% in the write buffer's B-tree; 5% in log syncs.

## Changes

All rows but the last have 2 x 3 coordinator loops and 4 x 2 worker loops.

| Build | Transactions/s | p99, ms | CPU, µs |
|---|---|---|---|
| Before | 83,410 | 21.8 | 141 |
| Write buffers sorted on demand, no row cache | 80,090 | 23.4 | 165 |
| And the row cache (storage-engine.md) | 107,982 | 19.8 | 129 |
| And transparent huge pages | 114,357 | 17.7 | 113 |
| And short time slices for log threads, low priority for compactions | 121,010 | 16.6 | 116 |
| The same with the memory budget, for 60 s | 117,602 | 16.1 | 124 |
| And level 0 compactions after 4 files per loop, instead of 4 in all | 122,224, 123,184 | 14.0 | 118, 117 |
| The build with priorities, but the former 2 x 4 coordinator loops | 106,645 | 21.8 | 134 |

- The first row's CPU figure is suspiciously low, and was not repeated. Sorting on demand gains
  nothing by itself, because every primary then reads its buffers; it pays once the cache answers.
- In the 60 s run, 2 s intervals ranged from 87,000 to 137,000 transactions/s, with a p99 of 12 to
  29 ms. The slow ones were compactions, every second checkpoint. The later trigger halves their
  number; its 8 s runs contain none, so they overstate its gain.
- Huge pages raised an idle worker from 37 to 74 MiB. A worker now enables them when it passes 64 MiB,
  and only with a budget of 2 GiB.
- The load generator matters: 12 client threads instead of 6 gave 101,218 instead of 107,982, with
  10 µs more on the coordinators, because more of their replies wake a thread.

## Polling before sleeping

With skewed keys and 48 clients, the cores are mostly idle, and each hop of the hot row's lock holder
pays for waking one. These runs have 50,000 buyers and last 5 s.

| Polling | Transactions/s | CPU, µs | Context switches per transaction |
|---|---|---|---|
| None | 35,778, 36,728 | 317, 311 | 2.1 |
| 100 µs | 43,212, 43,885 | 323, 317 | 0.7 |
| **400 µs** | 47,092, 50,617 | 309, 289 | 0.55 |

We expected polling to waste CPU, but it costs what the sleeps did. With uniform keys, 100 µs gave
127,367 against 121,010, and 121,418 against 118,371. The variants above polled unconditionally. The
product polls only after 32 waits of under 1 ms, and stops for 100 ms when another thread has kept
it off its core for 1 ms. That build, with the default data size and one run each, gave 47,048 with 48
clients and 68,350 with 96 (p99 6.0 ms). With uniform keys it gave 118,281 for 60 s, at a p99 of
17.4 ms and 129 µs, so neither polling nor the later compactions changed that figure.

## Tried and not kept

| Change | Transactions/s | Without it | Why not |
|---|---|---|---|
| 2 x 2 coordinator loops | 94,036 | 121,010 | The coordinators saturate |
| 4 x 3 worker loops | 89,525 | 121,010 | More threads than cores, and smaller batches |
| Each loop pinned to a core | 122,260 | 121,010 | Noise |
| `SCHED_BATCH` for loops | 114,361 | 121,010 | |
| 700 µs time slices for loops | 132,156, 123,964 | 122,224, 123,184 | Not reproducible |
| `SCHED_IDLE` for background threads | 125,265, 116,613 | The same | Noise, and can starve |
| One partly filled replication request in flight | 114,467 | 121,010 | |
| ThinLTO, with static protobuf and jemalloc | 127,057, 127,427 | 122,224, 123,184 | A real 4%, but 12 s to link each program, tests included |

The limit of requests in flight was also tried at 1, 2 and 8 with delayed RPC writes, on a machine so
busy that only the packet counts are usable: 321,000, 343,000 and 352,000 at a 4 ms round trip, and
240,000, 284,000 and 282,000 at 1 ms, for similar throughput. It stays 2. Commit indexes already
travel with later entries. Protobuf arenas and pooled coroutine frames were not built: the allocator
and the protobuf library together have 6% of the samples.

## Second profile

At the peak, the six coordinator loops are saturated and the workers' batches adapt, so throughput is six
cores divided by the coordinators' 46 µs. More than half of that is in the kernel, mostly in `sendto`.
build-optimization.md has the change that was kept. These were not; figures are µs per transaction in
alternating runs of 1.6 s, on clusters that ran side by side.

| Change | With it | Without it | Why not |
|---|---|---|---|
| Reno instead of the machine's BBR | 130, 144, 160, 134 | 126, 138, 153, 141 | No gain |
| And Unix-domain sockets between local nodes | 130, 143, 159, 143 | The same | 10% at 10,000 transactions/s, but nothing at the peak or between machines |
| Prefetching sessions, participants and the replicas of a batch | 144, 158, 130, 119 | 120, 136, 163, 134 | Noise; the workers' user share of a profile fell from 35% to 34% |

## Third profile

Four changes followed: [shared memory](shared-memory.md), direct `epoll` (runtime.md), and the two below. These are
alternating runs of 4 s on 16 cores of a family 26 machine, with 200,000 buyers and without ThinLTO and PGO.

| Load | Before | After |
|---|---|---|
| Uniform, 512 clients, transactions/s | 107,400, 131,400, 117,600 | 142,200, 144,400, 126,900 |
| The same, µs per transaction | 139, 113, 126 | 104, 102, 112 |
| Skewed, 256 clients, transactions/s | 88,200, 86,700, 91,200 | 85,000, 97,100, 94,200 |
| Cores at 10,000 transactions/s | 7.4, 6.5, 7.2 | 5.5, 5.1, 5.3 |
| One client, transactions/s | 1,078, 1,385, 1,222 | 1,452, 1,690, 1,398 |
| 2 x 4 coordinator loops and no polling, transactions/s | 88,300, 97,900, 86,000 | 117,500, 112,600, 104,000 |

The CPU time at the peak includes the workers' polling, which was 28% of their samples on a smaller machine.
At 10,000 transactions/s, 1.1 of the 5.3 cores are log syncs, and a transaction still causes 10 context switches.

**Outcomes wait for the shard's next entry.** Nothing waits for a plain `COMMIT_PREPARED` entry, but it was
0.6 of the mix's 1.6 entries per transaction, each with its own append to both followers and its own syncs. The primary now
keeps the payload until the next entry or the tick, which sends a commit notice anyway. It is not in the log until
then, so the protocol sees only a later append. The cost is that a successor restores a few more prepared transactions,
which it resolves by asking their shards. Marking the entry as lazy inside the log would have needed
new cases in the count of unsynced records and in votes.

| Load | At once | Deferred |
|---|---|---|
| Fleet at 50,000 transactions/s, workers' packets per transaction | 9.0 | 7.8 |
| Fleet at the peak, transactions/s | 386,000 | 394,000 |
| Eight cores at 7,000 transactions/s, µs | 524, 499, 512 | 487, 490, 591 |
| One client, context switches per transaction | 28 | 24 |

**Prefetching.** A coordinator spends 43 µs per transaction with 256 clients and 75 with 1,200. The difference is spread
over the first accesses to each session's objects, coroutine frames and socket. Loading the session, its buffers and
its call in one burst overlaps those misses. On two machines with 256 clients, the coordinator's median fell from 41.0 to
40.3 µs, and from 60.8 to 53.6. Prepared statements also moved from a tree to a hash table; the lookup had been 2.6% of the samples.

| Not kept | With it | Without it | Why not |
|---|---|---|---|
| Entries go to one follower at once, and to the other with the tick; 7,000 transactions/s, µs | 476, 503, 485 | 487, 490, 591 | Every worker syncs continuously anyway, and a commit would depend on one follower |
| 2 x 4 coordinator loops with polling, so 16 loops on 16 cores; runs of 9 s, transactions/s | 117,900, 120,000, 116,200 | 129,100, 137,200, 132,000 | Log threads preempt the loops, and each coordinator loop has smaller batches |
| The same with skewed keys and 256 clients | 96,900, 98,400, 98,800 | 128,900, 127,400, 128,700 | |
| Loops pinned to cores, on machines shared with the generator, transactions/s | 38,900 | 42,900 | A loop then waits for its core |
| `SCHED_BATCH` for those loops | 42,000 | 42,900 | No gain |

These were not built:

- **io_uring for client sockets.** Half of a coordinator's samples were in `send`: 17% waking the client and the rest TCP, both
  of which it leaves. System call entry, descriptor lookups and `epoll` together were about 6%.
- **Prefetching all coroutine frames of a statement.** Their first accesses are about 6% of the samples. It needs a parent pointer in `Task`.
- **Several loops on one thread.** It would remove wakeups at light load, but `LoopThread` gives each loop a thread of its own to detach.

## Fourth profile

The coordinators limit the peak, and the workers poll for 22% of their samples. A coordinator's samples are 47% `send`,
of which 17 points wake the client's thread, and 40% user code. That part is flat: about 35 instructions have 0.2 to 0.7% each,
and nearly all are the first access to an object since the session's last message.

Separate runs cannot resolve a few percent on these machines. So an experimental build switched each change on or off every 40 ms,
at random and independently, and divided each loop's CPU time by the tasks that it resumed. The figures are from one such run of 30 s, with one
coordinator loop, 150 clients on 3 threads, and 3 workers that do not poll. **The machine was also compiling,** which evicts more of the cache.

| Change | Coordinator | Three workers | Kept |
|---|---|---|---|
| Prefetch the frames and objects of all tasks that await a resumed one, instead of none | -6.1% | -1.1, -2.1, -0.3% | Yes |
| Sort the replies of an iteration by the CPU of the local client | -7.0% | | Yes |
| Prefetch the session, its settings and its statement during `recv` | -1.6% | | Yes |
| Prefetch the replicas of an append request, and their unapplied entries | | -3.5, -5.2, -2.6% | Yes |
| Prefetch the replicas of an append's response | | -0.3, +0.3, 0.0% | No |
| With TLS clients, in another run: prefetch OpenSSL's session before a read; before a write | +2.4%; +1.1% | | No |
| In that run: prefetch the next client's buffer before a `send` | +0.8% | | No |

- **Frames.** A statement resumes nine nested tasks, and each frame was a miss that revealed the next. The loop now follows the chains of
  eight tasks side by side. With 400 clients, a resumption took 12.6 µs with the former 256 bytes of the innermost frame, 11.9 with
  512 bytes of each, 11.6 with whole frames, and 11.55 with each task's first argument too. The earlier attempt at replicas had prefetched only their objects.
- **Replies.** In arrival order, consecutive replies went to different client threads, and each thread slept again before its next
  one. `SO_INCOMING_CPU` of a loopback connection is the sender's CPU, which stands for its thread. Remote clients gain nothing.
- Two small changes were not measured alone. A request's operation is freed when it has been sent, and a session compares the address of
  its settings instead of its search path. They had 1.6% and 0.4% of the samples.
- Larger thread caches in jemalloc (`lg_tcache_nslots_mul:3`) cut its refills and flushes from 2.1% to 0.9% of a coordinator's samples.
  I left them, because I did not measure their cost in idle memory.

The same experiment with the default 16-core cluster and 512 clients, again beside compilers, gave these ranges over the six coordinator loops:
frames -3.1 to -6.0%, sorting -2.6 to -5.5%, and sessions -0.4 to -2.2%. Polling with `pause` between system calls changed nothing, and was dropped.

**An idle machine did not confirm the gain.** These are alternating runs of 4 s, without ThinLTO and PGO, with 200,000 buyers. Each cluster's
second run had 22 to 32 µs in other threads. The new code's median is 5% lower, and the old code's own runs differ by 16%. Either there is less to prefetch
when nothing else evicts the cache, or the host drifted. The switching experiment has yet to run on such a machine.

| Run | Before (d5a63b9), transactions/s | After (e9d6083) | Coordinators before, µs | After |
|---|---|---|---|---|
| First | 164,270, 141,731, 147,874 | 140,217, 137,338, 143,005 | 38, 42, 40 | 43, 44, 42 |
| Second | 119,284, 124,384, 105,644 | 108,280, 114,362, 112,179 | 40, 40, 48 | 47, 45, 46 |

The new build also ran these there, once each:

| Load | Result |
|---|---|
| All clients on one address | 146,556 transactions/s |
| 2 x 4 coordinator loops | 112,766, so still slower than 2 x 3 |
| 10,000 transactions/s | 5.2 cores, with 10 context switches per transaction |
| One client, twice | 1,425 and 1,585 transactions/s, with a median of 0.71 and 0.64 ms; a read takes 0.19 and 0.16 |
| The same on PostgreSQL 15 | 2,350 and 2,486, with 0.36 and 0.35 ms; a read takes 0.15 |

**On an idle machine the four kept changes gained nothing, and were removed** (95e2cc3, bd4ae09 and a41a8d2 have them). The same
switching build ran the uniform mix twice for 30 s on 16 cores. With all four off and all on, a coordinator took 10.9 and 11.4 µs per
resumption, and then 10.3 and 10.5; a worker took 35.1 and 36.0, and then 32.9 and 33.7. Three alternating runs had also given
164,000, 142,000 and 148,000 transactions/s without them, and 140,000, 137,000 and 143,000 with them. The compilers beside the first
experiment had probably caused the cache misses that it removed.

## Scans

`count(*)` of 5 million cached orders took 48, 51, 61, 62 and 73 ms, at about 74 ns of CPU per row
before the scan prefetched. Through RocksDB a row costs 1.5 µs. The first query after the load took
1.9 s, probably waiting for the load's second commit phase.
