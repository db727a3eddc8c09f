# Which core runs an event loop

## Problem

The uniform mix should cost 70 µs per transaction on 16 cores. Earlier work had shortened the code path, for a few percent
each time. It had also found that more coordinator loops lower the throughput, without finding the cause.

## The budget

The release build of 24bb7f74 ran on 16 cores of an otherwise idle EPYC virtual machine, with 512 clients on other cores
and 1,000,000 buyers. Three runs of 7 s gave 172,000, 173,000 and 156,000 transactions/s. The first was:

| Threads | µs per transaction | In user space |
|---|---|---|
| 6 coordinator loops, saturated | 34 | 13 |
| 8 worker loops, polling included | 43 | 34 |
| Log threads | 4 | |
| Flushes, compactions, etcd and the rest | 5 | |

Four saturated worker loops needed 31 µs, so the work without polling is about 74 µs. The coordinators limit the peak, and 21 of
their 34 µs are in the kernel, mostly in `send`. One replica gave 182,000, and 64 shards gave 183,000, one run each. So no change to
replication, storage or shard state can add more than a few percent, and point plans on workers and merged log entries were not built.

More loops made it worse: 138,000 with 8 coordinator loops, and 124,000 with 10. More than two cores were then idle, while the loops
waited for a core for 18 and 35 µs per transaction. Our explanation is that Linux wakes a loop on a core that has another one. A loop
that has waited then stops polling for 100 ms, which causes more wake-ups. Either pinning or unconditional polling removed most of the loss.

## Method

An experimental build switched variants in one running cluster, in random order, for 4 to 7 phases of about 1.25 s each. Figures are
means over those phases, in thousands of transactions/s. A run lasted 30 to 70 s, so flushes and compactions fall unevenly on
the phases, and **differences below 10% mean little**. Only figures of one row are comparable. Every audit passed.

## Kept: a busy loop claims a core

| Build and load | Unbound | Bound | p99, ms | µs per transaction |
|---|---|---|---|---|
| Release, uniform, 512 clients | 158 | 177 | 12, 10 | 93, 87 |
| Release, uniform, 640 clients | 145 | 171 | 18, 14 | 96, 89 |
| `-O2`, uniform, 512 clients, on a busy host | 88 | 115 | 24, 17 | 150, 129 |
| `-O2`, uniform, 128 clients | 63 | 74 | 8, 7 | 199, 187 |
| `-O2`, uniform procedures, 512 clients | 110 | 125 | 20, 15 | 126, 123 |
| `-O2`, skewed with speculative increments, 256 clients | 89 | 107 | 13, 9 | 153, 142 |
| `-O2`, skewed, 64 clients | 50 | 49 | 5, 6 | 256, 256 |
| `-O2`, skewed, 96 clients | 58 | 60 | 8, 8 | 224, 218 |
| Release with 8 coordinator loops, uniform, clients on the servers' cores | 99 | 101 | 25, 23 | 112, 114 |

The p99 is the mean over intervals of 250 ms. The release rows are 24bb7f74 with this change. There the skewed mix fell from 66 to 62, so a loop that
serves hot locks now counts as idle. The `-O2` rows have that rule, but 5 to 9 loops were still bound in their skewed runs.

The claim is an abstract Unix socket. It needs no configuration, covers all clusters of a machine, and ends with its process.
Containers that share cores but not a network namespace can claim the same core; the loops then detect the contention and release it.

## Not kept

| Option | With it | Without it | Remark |
|---|---|---|---|
| Bind to the current core if it is uncontended, without claims | 136 | 129 | Fixed cores gave 158 in that run. A few unbound loops disturb all others |
| The same with 8 coordinator loops | 123 | 123 | Fixed cores gave 176 |
| Fixed cores | 171 | 172 with claims | Needs configuration, and cannot avoid another program |
| Always poll, with 7 coordinator loops, unbound | 119 | 97 | Fixed cores gave 135, at a p99 of 20 ms instead of 27 |
| A fourth loop per coordinator above 168 clients (1357c310) | 169, 172 | 177, 171 | Separate clusters. Coordinators rise from 34 to 41 µs, and no core is left for logs |
| Coordinators with 4 and 3 loops, on fixed cores | 161 | 158 | Separate clusters, with clients divided 4 to 3 |
| Bound loops do not poll | 166 | 171 | 85 µs instead of 89. With 8 coordinator loops, 175 against 172 |
| Workers sleep until 200 µs after their last iteration | 107 | 119 | Meant to enlarge batches. Their user time rose |
| They spin until 150 µs after it | 119 | 119 | |
| At least 700 µs between syncs | 115 | 119 | |
| Requests to workers are written before replies to clients | 136 | 136 | |
| Time slices of 300 µs for loops | 124 | 121 | |
| Followers apply 8 entries at once, or at the tick | 86 | 86 | With four saturated worker loops: 45.6 µs against 45.5 |

## What remains

The target is missed: 87 µs against 70. About 12 of them are the workers' polling and small batches, and 21 the coordinators' kernel time.
An `-O2` build needed about 20 µs of user time on coordinators, and the release build 13 to 17. Those ran on different machines,
but they suggest trying a post-link optimizer or a context-sensitive profile.

## The whole round beside PostgreSQL

24bb7f74 and cbba2f1f ran in turn, three times for 15 s per form, each beside its own PostgreSQL run. Both had 128 clients in the skewed mix.
The later commit also has the shorter hold of hot locks and a new execution profile, so this does not separate the three.

| Form | 24bb7f74, thousands/s | cbba2f1f | Times PostgreSQL, before and after |
|---|---|---|---|
| Uniform | 118, 130, 141 | 140, 179, 169 | 2.3, 2.7 |
| Skewed | 64, 69, 74, at a p99 of 45 to 53 ms | 90, 121, 97, at 5 to 8 ms | 1.4 (over the latency limit), 1.9 |
| Procedures | 129, 162, 171 | 173, 188, 194 | 2.8, 3.3 |
| Speculative | 114, 141, 149 | 142, 169, 179 | 3.0, 3.3 |

The last row's ratios use PostgreSQL's skewed runs with 48 clients. Its runs with 64 were slower, and would give 3.2 and 3.9.

## Other threads avoid the claimed cores

With 14 bound loops on 16 cores, the rate still fell by 15 to 22% while flushes and compactions used over 1.5 cores. Our explanation is that Linux also runs them,
and the log threads, on the loops' cores, for up to a tick of 4 ms. [client-replies.md](client-replies.md#method) has the method. The experiment set the
affinity and the policy from outside, and its effects include work that was only postponed to another phase.

| Effect in percent | Uniform, 6 generator threads | Uniform, 12 | Procedures | Uniform with 8 coordinator loops |
|---|---|---|---|---|
| **All threads but the loops avoid the claimed cores** | +6.4 | +1.6 | +10.2 | -0.6, avoiding only the coordinators' |
| `SCHED_IDLE` for background threads | +7.6 | +1.5 | +8.2 | +7.7 |

`SCHED_IDLE` was not kept: it starves a flush on a busy machine, and an unprivileged thread cannot leave it again.

In the product, only log writes, flushes and compactions avoid the claimed cores, and only while an eighth of the cores is unclaimed. A flush or compaction
that has been behind its pace for 100 ms gets all cores, so a backlog cannot grow for lack of them. A paced flush alternates between ahead and behind, so a
single late moment must not count. Cold reads, computations and failure detection keep all cores. The claim is now a datagram socket, which `connect` can detect.

Release builds ran in turn, three times for 20 s per form, with 200,000 buyers. The later one also has the [batched replies](client-replies.md) and the
[cheaper calls](stored-procedures.md#the-cost-of-a-call). PostgreSQL did not run, and no run was long enough to show a sustained backlog of compactions.

| Form | Before, thousands/s | After | µs per transaction, before | After |
|---|---|---|---|---|
| Uniform, 512 clients | 151, 176, 166 | 189, 187, 174 | 98, 83, 90 | 79, 79, 86 |
| Procedures, 384 clients | 167, 196, 198 | 202, 204, 217 | 90, 78, 77 | 76, 75, 71 |
| Skewed, 128 clients | 98, 105, 114 | 115, 103, 105 | 149, 140, 130 | 129, 142, 141 |

By the medians, the uniform mix gains 12% and procedures 4%, which is less than the sum of the switched effects. The target of 70 µs is still missed.

The split of the threads was measured again before that change, in two clusters each and runs of 5 s. The differences are within the noise, so it is unchanged.

| Coordinator loops | Uniform, thousands/s | Procedures |
|---|---|---|
| 6 | 129, 131, 181, 159 | 144, 179 |
| 7, as seven coordinators | 184, 149, 174, 168 | 169, 146 |
| 8 | 142, 157, 162, 174 | 179, 171 |
