# The production day benchmark

The published figures come from short runs with one event each. `bench/run production/day` runs all events in one
cluster, beside staff queries and a change feed.

## Decisions

- **Nodes start through `scripts/start-nodes`,** each on a loopback address. `cluster start` has no zones, and a hosts
  file is what several machines need. `Fleet.run_command` is the only code that runs a command for a host.
- **Local and remote hosts share one code path.** Each address has its own directory, which gets its certificates and
  the password through the command's standard input. The binary is not copied: 17 copies on one machine would not
  share their pages. The remote shell has only been tested with a local stand-in.
- **The restore follows a total loss.** Once the archive has passed the last commit, all nodes are killed and erased,
  and the new cluster starts on the same hosts. That needs no further machines, and no `archive stop` flushes anything.
- **The load is a sequence of runs.** The timeline of `bench run` has no transaction types, and its duration is fixed,
  while that of a rebalance is not known. The cost is up to 0.7 s without load per phase at 500 tps, and a backlog that
  ends with its segment. Histograms per type in the timeline, and a run that ends on a signal, would remove both.
- **The consumer is a PostgreSQL subscriber,** which does the initial copy and reconnects by itself. It applies
  changes in one process; its highest rate has not been measured.

## Findings

- A coordinator that streams a slot takes 10.03 s to stop after SIGTERM, and one with an idle session 0.07 s.
- One run failed in the benchmark itself: a coordinator stopped while a segment's clients connected, which
  `bench run` does not tolerate. Such a segment is now launched once more.
- That retry hid a bug, and two of four later runs failed twice in a row. A coordinator that started or stopped sent 57P03 after
  AuthenticationOk, and libpq tries its next host only for an earlier one. `test_host_fallback.py` reproduces both cases.
- The worst phase of the interactive mix on default tables was the spike: the checkout p99 of the other clients rose
  from 27 to 287 ms. That is one run at 500 tps on two busy cores, and their checkouts include the hot listing.

## With the archive

One run of each form, with `--seconds 10 --clients 128 --client-threads 1 --threads 1 --memory-mib 1024`. All processes
shared four cores with other work, at a load average of 56 to 108 on 32 cores, so only the order of the phases means anything.
Procedures ran on the release build of 17e0e65b, and `--speculate` on a development build with the fix of 57P03. All checks passed.

| Phase | Procedures, 4,000 tps: checkout p99, ms | Archive lag, s | `--speculate`, 1,500 tps: checkout p99, ms | Archive lag, s |
|---|---|---|---|---|
| steady | 44 | 1.3 | 39 | 1.2 |
| spike (its added clients) | 95 (3,621) | 1.4 | 119 (170) | 1.5 |
| index build | 96 | 1.6 | 124 | 1.5 |
| column addition | 586 | 1.3 | 59 | 1.3 |
| new workers | 856 | 9.3 | 163 | 1.7 |
| rolling upgrade | 1,548 | 4.3 | 586 | 3.7 |
| killed coordinator | 90 | 3.4 | 54 | 4.4 |
| destroyed worker | 229 | 1.7 | 93 | 1.3 |
| zone loss | 3,146 | 4.3 | 1,704 | 3.1 |
| zone return | 260 | 1.7 | 283 | 1.6 |

- **The zone loss is worst.** With procedures, etcd's election took 1.3 s, and the new leading controller then waited 1.55 s before the failover.
  `has_initial_reports` waits for every node that was alive. Probes prove a worker's absence, but nobody probes coordinators, so a
  dead one costs the whole failure timeout. `test_new_leader.py` isolates it: 0.11 s without a dead coordinator, and 1.43 to 1.53 s with one, in three runs.
  In a run whose leader was in another zone, the p99 was 379 ms. The wait is not simply shortened, because it keeps a
  restored etcd's counters from being reused. The workers would have to report that a coordinator's address refuses connections.
- The procedures' spike exceeded the four cores: its clients got 7,703 of 12,000 tps.
- The upgrade's worst seconds are those in which the coordinators restart. It was not determined how much of that the logins cause.
- **The segments distort the figures.** Each one starts with logins and ends with scans of `orders`. While the new workers
  filled, the deepest dips recurred at the segments' boundaries, and the spike's phase had over 4 s without the base load.
- The archive's lag of 9.3 s during the rebalance is unexplained.

## At 20,000 transactions/s

One run with procedures and `--seconds 10`, on the release build of 49552316. Compilers took the machine within a minute, at load averages of 100 to 280,
so only the steady phase got its rate, and the latencies are those of the backlog. All checks passed. The archive's lag was at most 2.2 s during the
rebalance, and 3.5 and 4.2 s when its coordinator stopped. One staff lookup took 5.7 s during the upgrade, for an unknown reason.

## The loss of a zone

Reading the path found four waits. A kill shows only the first, so the benchmark had never shown the others.

| Wait | Change |
|---|---|
| A new leader waited 1.5 s for a dead coordinator | Once a worker is absent, it waits 200 ms for coordinators. Epochs rest on the workers' confirmations, and a coordinator that reports after 1.5 s was always possible |
| A silent zone exceeds the quarter of the workers that can be suspected, and the third that an observer may report, so only heartbeats timed out | A zone fails as a unit: two observers report most of its workers, and none of its nodes has sent a heartbeat for 500 ms |
| A silent coordinator kept its row locks until its connections timed out after 3 s | Handshakes name the node, and the connections of a failed zone's coordinators close after one missed keepalive |
| etcd never answers a write that a member has forwarded to its dead leader, which cost the timeout of 1.5 s and the controller's term | The timeout follows the response times, from 250 ms, and the write is repeated at the next member. Its unique value shows whether an earlier attempt was applied |

`Failover.FollowsTheLossOfAZoneWithinTwoSeconds` loses three of seven workers, a controller and a coordinator that holds a lock. The slowest transaction, in
virtual time and without an election of etcd:

| | With the leading controller | With the standby |
|---|---|---|
| Killed | 243 ms | 142 ms |
| Silent | 1,671 ms | 1,171 ms |
| Silent, without the rule for zones | 2,671 ms | 1,671 ms |
| Silent, without the early close of connections | 3,171 ms | 3,171 ms |

- Closing the connections of every dead coordinator early failed `TransactionOfALostQueueCannotCommitAfterAListen`: a coordinator whose network delay jumps
  to 3 s looks the same, and its commit was aborted. So a coordinator that fails alone still keeps its locks for 3 s.
- `start-nodes` gives etcd an election timeout of 500 ms. `cluster start` keeps 1 s, because its members share one disk and would only get more needless elections.
- On real processes at load averages of 150 to 240, etcd's leader was paused and a worker killed. The next write took 1.7 to 3.4 s before (six times, median 3.2), and 1.5, 1.5 and 2.2 s
  with the election timeout of 500 ms and the repetitions. The elections alone took 1.0 to 1.2 s, so the target of 1 s is **missed** there. The old client with that timeout took 1.8 to 2.0 s, and
  the first version of the new one up to 2.45 s, because it gave its longest timeout to the paused member. It now probes a member before a repetition.
- The detection of 1.2 s after two paused workers is the rule against chains of failovers on a shared host. It was left as it is.

## The archive's lag

A batch of changes failed as a whole if one of a loop's shards was changing its primary, and during a rebalance one nearly always is. Now the
worker lists such shards, and only they are asked again. Separately, each new table cost a request per shard; now one request per loop finds the shards with rows.

The largest lag in one run of each development build, with 2,048 shards and 1,000 tps on four shared cores:

| | Before | After |
|---|---|---|
| Steady | 1.6 s | 1.3 s |
| Creating and distributing 60 tables | 20 s | 2.2 s |
| Then a rebalance from 3 to 5 workers | 105 s, of which 20 were left from the tables | 1.8 s |

## Slow workers, rare snapshots and listeners

- A suspected worker is no longer a member of a time term, so snapshots return to the clock once it has lost its primaries. Like a dead one, it matters only through
  the shards that it still serves. An unavailable shard still returns the cluster to rounds.
- On 12 coordinators, most took about one snapshot per second, below the five at which a loop starts the leases. So they used rounds, and delayed everybody's
  commits, while the leases were in force. A round now reports the leases, and its coordinator joins them for 5 s.
- A new primary of shard 0 asks its predecessor for the NOTIFY queue. The epoch before its own in the log proves that no other primary has served in between; the cluster map
  could not, because a node can skip versions. Putting the queue in the log would also cover a crash, but would add a sync to each notifying commit.
- A coordinator that restarts while shard 0 is down still needs it. A saved catalog cannot prove that it is current, and no small design was found.

## The rate of the change stream

On 30 workers at 120,000 tps, the archive and a feed both fell behind by 0.7 s per second. Each read one batch at a time, and each loop filled its even share
of it. The batch ended where the busiest loop stopped, so the others read, sent and discarded half of their changes.

| Change | Gain |
|---|---|
| A batch asks for the span of timestamps that the previous one predicts to fill it, and a loop may return four times its share | See below |
| A consumer that is behind reads the next batch while it encodes or stores the current one | Not measured by itself |
| Workers read changes in slices of 500 µs instead of 100, because each slice waits for an iteration of a busy loop | Not measured |

A feed read a backlog of 64,766 changes of the skewed mix from 60 loops, twice in each variant, alternately. It was a development build at a load average of 240:

| | Changes that the workers read | Changes per full batch | Time in requests |
|---|---|---|---|
| Even shares | 126,313; 118,254 | 8,500 | 1,291; 1,460 ms |
| Predicted spans | 73,385; 73,111, with all of the excess in the first batch | 14,000 | 678; 579 ms |

The first version measured the span from the batch's start instead of its first change. After an idle period it overshot, and was slower than no span in four of four runs.
A change costs the workers about 10 µs and the coordinator 2 to 3, so one coordinator loop limits a stream to about 400,000 changes per second. The run on 30 workers has not been repeated.

## After these changes

One run with procedures at 4,000 tps, `--seconds 5`, 40,000 buyers and a development build, at a load average of about 145. All checks passed.
The slowest transaction took 1.59 s in the loss of the zone, 0.95 s in the upgrade and 0.58 s in the rebalance.
The archive's lag was 1.9 s in the rebalance, but **6.7 s in the upgrade**. The probable cause is that a stopping coordinator does not give up the archive: each
successor waits 2 s, and can be the next to restart. That was not verified or changed.
