# Why failovers and handovers were slow under load

A handover took a few milliseconds per shard, yet SIGTERM raised the p99 to 371 ms. The figures are from
`bench/run failures/latency_events` on 16 cores at about 75,000 transactions/s, one run each, with the CPU
time of every thread sampled beside it.

## The cause

| Event | Served in successive 100 ms, thousands/s | Worker loops |
|---|---|---|
| Kill | 0, ..., 46, 51, 58, 67, 72, 84, 82, 83, 81, 109, 115 | 100% busy |
| Pause of the same worker, on the same cluster afterwards | 0, 42, 113, 137 | Half idle |

SIGTERM, a rejoin and a hung disk looked like the first row. The only difference of the second is that its
new primaries had served those shards before. Followers cache no rows, and a miss fills up to 256 of them.
So the remaining loops spent their first second on fills. The benchmark had hidden part of this, and now
starts a new cluster for each event.

The first guesses were the exiting process's flush and the 30 ms drain timeouts. The disk was quiet, and the
backlog grew before the exit.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Followers cache rows too | Triples the cache's memory and write cost, all the time |
| The target of a handover fills its cache first | Does not help a failover |
| Always limit fills | A restarted or newly loaded cluster would reach its peak much later |
| Limit fills to an eighth of the loop after a takeover | The other misses read only their own rows. Frequently read rows miss most often, and so enter first |

A profile of a handover without load also showed about 0.25 ms per loop for each heartbeat and each map,
of which there are hundreds per second. Both now visit only the shards that are changing. A rejoined worker
has nothing cached, so it gets 8 shards back at a time instead of 48. These changes were measured only
together.

## A killed coordinator

The generator assigned clients to its 6 threads and to the 2 coordinators by the same index. Three threads
therefore lost all their clients, and their arrivals waited 1.3 s for logins. 256 concurrent SCRAM logins
took 28 ms of client CPU time each on a busy machine, against 6.5 ms for one. Each thread now uses both
coordinators. The server did not change. That gained little: the p99 went from 840 to 782 ms, and the rate
still halves for 1.3 s. The next suspects are the logins and the 1.5 s until the controller declares the
coordinator dead, which ends at the same time.

## Forty heavy statements

Each endless expression gets a thread at nice 10, and the kernel adds up their weights: about 100 of them
left the loops 60% of their cores. These runs had only the `ILIKE` statement, on 7 cores of a virtual machine.

| Detached threads | Served share of the offered rate | With `sched_autogroup_enabled=0` |
|---|---|---|
| Nice 10 | 60% | 62% |
| Nice 19 | | 72% |
| `SCHED_IDLE` | 71% | 82%, 88% |

All but the first detached threads of a loop now use `SCHED_IDLE`; those first ones must not starve on a
saturated machine. With the three statements mixed, no policy made a difference, and a 50 ms time slice
was worse. The target is missed by far. Even a sort without detached threads costs 14 to 22% of the offered
rate, and throughput collapses whenever 40 statements start, since each begins in the foreground. Not
built: one foreground allowance for all of them, and admission control for long statements.

## A worker and the leading controller

The standby waited 2 s for the lease, and then 1.5 s for the dead worker's first heartbeat. It now takes over
after most workers have come to it for 400 ms, and accepts the probes' verdict on a worker that has not
reported. In the simulation, the slowest transaction takes 0.6 s after a kill and 1.2 s after a power loss.

## Result

One run of 8 s per event, with `OPTIMIZE=OFF`, at 60% of a peak that had risen by a fifth in between. The earlier
column shared a cluster between two events, so the two are not a controlled comparison.

| Event | Slowest before, ms, at 75,000/s | p99 and slowest after, ms, at 90,000/s | Target |
|---|---|---|---|
| None | 20 | 6.0, 23 | Met, but not run for 10 minutes |
| Kill | 366 | 253, 282 | Met |
| Kill, with the leading controller | | 991, 1,020 | |
| Pause | 247, with warm caches | 332, 406 | Met |
| Isolation, at about 35,000/s | 280 | 243, 347 | Met |
| Cut off from the coordinators, at about 35,000/s | 592 | 479, 579 | Met |
| Hung disk | 356 | 249, 282 | Met: suspected after 2.0 s |
| Throttled process | | 1,163, 1,202 | Suspected after 1.1 s; the backlog outlasted the run |
| SIGTERM | 416 | 369, 447 | **Missed** |
| Rejoin | 359 | 426, 473 | **Missed** |
| Coordinator killed | 1,395 | 782, 1,392 | **Missed** |
| Five moves per second | 30 | 11.9, 57 | Met |
| A fifth worker, at 40,000/s | | 14.7, 115 | Met: 10 s |
| One heavy statement | | 995, 1,039 | **Missed**, during the sort |
| Forty heavy statements | 3,929 | 4,424, 4,596 | **Missed** |

After a kill, the cluster now serves the offered rate 0.3 s after its first commit. During a handover it
still falls to two thirds of that for a second, so cache fills were not the whole cause there. A rejoin
falls to a third for 0.3 s, before its primaries return.

## A rejoin, and fills in the background

Sampling the disk beside the threads showed the cause of the rejoin's dip. The worker received its whole backlog in 0.3 s and wrote
60 to 100 MB per 100 ms, to the disk that all workers of the benchmark share. Throughput halved, and the queue took 1.5 s to drain.

One build had two changes behind switches, and ran without and with both in turn, on 16 cores at 58,000 to 73,000 transactions/s.
It predates the pacing of flushes.

- **Paced catch-up.** A follower that no commit waits for gets its missed entries one shard at a time, within a budget per link that grows.
- **Background fills.** After a takeover, a miss reads only its row, and two pool threads per loop fill up to 2,048 rows around the missed keys.

The table has the highest p99 of any 100 ms in each phase, in ms. The first change acts in the first row, and the second in the next two.

| Phase | Without | With |
|---|---|---|
| Rejoin: catch-up | 216, 231, 381 | 84, 137, 58 |
| Rejoin: return of the primaries | 75, 67, 83 | 160, 196, 99 |
| SIGTERM: handover | 58, 41, 151* | 145, 142, 401* |
| Slowest transaction of the rejoin | 239, 253, 399 | 237, 266, 144 |
| Slowest transaction of SIGTERM | 154*, 211*, 197* | 178*, 202, 430* |
| Slowest transaction of a pause | 517*, 260*, 358* | 436*, 407*, 435* |

A star marks a figure that includes a flush of all workers, which often fell into the second before the event and alone caused a p99 of up to 190 ms.

The paced catch-up is kept. Background fills made every handover worse, and were not kept. I had expected idle cores at 60% of the peak, but the
loops' CPU time fell while the pool's rose, so the pool probably took their cores. The paced catch-up was not measured alone, and the targets of 100 ms are not shown to be met.

These are single runs with both changes:

| Event | Slowest transaction, ms |
|---|---|
| Throttled worker, suspected after 0.2 s; the p99 was back below 20 ms after 2.2 s | 389 |
| A worker and the leading controller are killed | 409* |
| A worker and etcd's leader are killed | 1,718 |
| Five moves per second; the p99 was 10 to 24 ms from 1.4 s on | 175* |

The standby no longer waits 400 ms if most workers cannot connect to the leader. It asks the nodes that it has refused for new heartbeats, and
accepts two refused connections as the evidence for a worker that has not reported. With etcd's leader, the controller's write waits
for its timeout of 1.5 s, which is about the duration of etcd's election.
