# The fleet, and 1,000 machines

docs/performance.md has the current figures. This entry lists what limited them, in the order found. Most
figures are single runs, because the machines are expensive.

## The packet rate

40 workers with 8 cores and 16 coordinators reached 273,000 transactions/s with most cores idle, and the
round-trip time grew with the load. Each virtual machine's network passes a limited number of packets
per second, whatever their size. Every pair of a coordinator's loop and a worker's loop has its own
connection, so more loops and more machines mean fewer messages per packet.

| Change | Uniform mix, transactions/s |
|---|---|
| 16 coordinators; 2 loops per worker | 273,000 |
| 32 coordinators with 6 cores | 398,000 |
| The same with one loop per coordinator | about 428,000 |
| 32 coordinators, one write per connection and 8 ms | 580,000, 542,000 |

The interval was `--batch-interval-us`, which [shared connections](transport.md) have replaced.
It was off by default, because it added up to its length to every
hop, and it took 28,800 clients to fill the cluster. 1 ms and 4 ms were inconclusive.

Scaling from 5 to 40 workers is 64% of linear, against a target of 85%. My explanation is the same
one: at 5 workers a connection carries many messages per packet, and at 40 few. I did not confirm it by
counting messages per packet at each size. One connection per pair of machines, or relaying through
one coordinator per zone, would be the next experiments.

With skewed keys and escrow, the same configuration gave 325,000, 543,000, 420,000 and 317,000, with a
p99 of up to 2.2 s. Without batching it gave 402,000. I did not find the cause.

Without escrow, the skewed mix runs 2,479 transactions/s and transfers 354, on any number of machines:
the hottest row's lock is held across round trips of 4 ms.

## The 10-minute run

The first attempt was abandoned after 5 minutes. After its coordinator was killed, one generator
connected to a remote one, and had too few clients to keep its rate at that latency. The second had
more clients and held 51,015 transactions/s. Its p99 is far above the 20 ms of the main job.

## Nodes of an earlier cluster

Between two sizes, I wiped the machines and started a new cluster under the same name. Workers of the
earlier cluster that were still running connected to it and corrupted it. The RPC handshake now carries
the cluster's id (5f6b7fc).

## Idle cost

300 workers on one machine idled on 2.2 cores, above the target of 2. Leases and timestamp ceilings are
now renewed less often after 10 s without a request, which gave 1.27.

## Starting 300 workers with TLS

With mutual TLS and peer probes, 300 workers and 8 coordinators on one machine never became ready. They
opened 5,000 connections per second without end. The handshake threads had 36% of a profile and the probe
threads 18%. A start needed about 11,000 connections, each for 7 ms of CPU on the handshake threads. So the
handshakes queued for longer than the connect timeout of 1 s, and every retry discarded the work done so far.

The table has the time until ready, with builds running beside the cluster at a lower priority.

| Version | 32 cores | 12 cores |
|---|---|---|
| Release 0.1 | 4.1 s | Not measured |
| With TLS and probes | Not ready after 20 s | Not measured |
| Handshake timeouts of 10 s | 9.8 s, 11.0 s | Not measured |
| The next attempt resumes a handshake that timed out | 11.0 s | Not ready after 36 s |
| The same, and probes open few connections at a time (chosen) | 6.9 s, 6.2 s | 17.2 s |

The runs on 32 cores had nice -10 in the first two rows and the last. The others had nice -5.

A longer timeout would also delay the error of a request to a paused node. Resumption changes no timeout,
but it ends with the server's limit of 5 s, so the number of concurrent handshakes had to fall too.

24 s after the start, the cluster used 1.78 cores, and 2.04 after 15 s in another run. Of those, 0.3 were
handshakes, because each idle coordinator opens its remaining probe connections at 4 per second. Handshakes
are still half of the CPU time of a start.

## 1,000 machines

A rehearsal with 100 workers formed and kept about 24,000 transactions/s after losing 10 machines. I gave
the machines back before the generators had printed their checks, so it shows nothing about correctness.

The run with 990 workers needed no change. The first statement got 40001 for one shard; the first packets
to a new peer are slow on that network, which is the likely cause. Throughput per second around the loss of 99
machines, summed over 7 generators whose clocks differ by up to 3 s: 46,600, 36,000, 12,700, 7,600, 20,100,
39,400, 47,000. The slowest transaction took 4.05 s, where one killed process on loopback costs 1.5 s. The 7
coordinators had one loop each, so 42,280 is not the peak of that cluster.

A worker's cost is flat. That of a controller or coordinator is linear, at about 6 packets/s per worker
for an idle coordinator, and is what would limit a larger cluster.

## The history check with hundreds of processes

`bench/run failures/many_processes` has not completed it. With 300 workers, `ShardMover.restore_placement` timed
out after the first fault in three runs, the last on 32 otherwise idle cores. There the moves were slow and
not stuck: about two finished per second, each within 10 s, at a load average of 400. The mix beside them had an
exact audit, but ran only 746 of the offered 1,000 transactions/s (414 on 8 cores). A profile of 4 s was mostly
the kernel's scheduling and wakeups, with 20% I/O wait. Every change of the map reaches all 300 workers,
which each sync it to the one disk; that is the first suspect.

With 500 workers on 8 cores, the recorded clients made no progress in time
for the first fault, while the mix ran 704 transactions/s.

On machines whose range of ephemeral ports is 16384 to 32767, `cluster start` with 300 workers failed twice
with "Address already in use", because its block of ports assumes Linux's default range.

## The fleet after larger batches

These runs follow the changes in transport.md and cpu-per-transaction.md.

**Method.** 40 workers have 4 cores, and 12 coordinators have 6. Three workers also run etcd, and two a controller. All
settings are the defaults, so nodes use TLS. Each coordinator's machine runs one `tessera bench run --generators N`
with 200,000 buyers and no escrow columns. It connects through loopback without TLS unless stated, and has 2 threads at the peak
and 1 at a fixed rate. The rate is the sum of the generators', whose starts differ by their logins, so peak runs
have a warm-up of 8 s. Packets are those that all machines send to each other. The links measured a round trip of
2.7 ms at 50,000 transactions/s on an earlier set of these machines. Every generator's audit and order check was exact in every run below.

Set C ran a9903bc without ThinLTO and PGO, with a warm-up of 4 s at the peak. Set D ran f6b6e68 with both. Equal coordinators of D
differed by a factor of up to 2.4, so the two sets say nothing about those optimizations.

| Set | Load | Clients per generator | Seconds | Transactions/s | p99 of the generators, ms | Packets per transaction |
|---|---|---|---|---|---|---|
| C | Uniform | 2,400 | 14 | 471,000 | 172 to 236 | 0.74 |
| D | Uniform | 2,400 | 20 | 437,000 | 182 to 481 | 0.79 |
| D | Uniform | 2,400 | 60 | 450,000 | 198 to 301 | 0.78 |
| D | Uniform | 3,600 | 20 | 506,000 | 238 to 399 | 0.57 |
| D | Uniform, clients with TLS | 2,400 | 20 | 338,000 | 215 to 414 | 1.0 |
| D | Skewed | 1,200 | 20 | 323,000 | 152 to 229 | 1.4 |
| C | Uniform, 50,000 offered | 300 | 10 | 50,000 | 29 to 54; median 34 | 11 |
| D | Uniform, 50,000 offered | 300 | 15 | 50,000 | 29 to 236; median 33 | 11 |
| D | The same, after the peak runs | 300 | 15 | 50,000 | 33 to 68; median 40 | 11 |
| D | Skewed, 50,000 offered | 300 | 15 | 49,900 | 33 to 243; median 40 | 11 |

Only the run with 43,200 clients reached 500,000. Its coordinators' machines spent, in µs per transaction, 71 in the server, 29
in the generator and 15 in the tunnel and the kernel's threads, and were idle for 14. Workers were idle for 28% of the time. TLS
for clients adds about 20 µs to the server and 20 to the generator. The 60 s run retried 1,695 transactions, and
its slowest took 1.3 s; I did not find out why.

At 50,000 transactions/s, the target is 20 ms plus five round trips, or 33.5 ms. A generator's p99 follows the CPU time
that the host withholds from its machine: 29 to 37 ms with at most 0.1 cores, 50 to 54 with 0.5 to 0.7, and about 240 with 2.8. The target
is missed for at least half of the generators in three of the four runs.

The first profile of the code before these changes, with 1,200 clients, ran 311,000 transactions/s with 2.8 packets each. In further runs
of that code, coordinators with 3 or 4 loops were about a tenth faster than with 6, because the generator and the tunnel need cores too. The
default stays, since it suits a machine that runs nothing else. One run with 4 loops failed its checks and is not counted, because my script wiped the workers
for the next run too early.

**Scaling,** on set D with 2,400 clients per generator. The three smaller clusters ran at the same time on different machines.

| Workers | Coordinators | Transactions/s, two runs | Share of linear | Coordinator, µs | Worker loops, µs | Tunnels and kernel threads, µs |
|---|---|---|---|---|---|---|
| 5 | 2 | 107,800, 110,100 | 100% | 59 | 72 | 33 |
| 10 | 4 | 176,300, 179,600 | 82% | 69 | 76 | 46 |
| 20 | 8 | 307,200, 293,700 | 69% | 76 | 88 | 62 |
| 40 | 16 | 563,000, 553,600 | 64% | 81 | 95 | 74 |

The target of 85% is missed, by as much as before. From 20 to 40 workers, the share is 93%. Packets per transaction triple
from 5 to 40 workers. The two coordinators of the smallest cluster also had the quietest hosts, which these runs cannot separate from that.

**Ten minutes with faults,** on set C with skewed keys and 50,400 offered transactions/s. A client moved random shards
throughout: 1,104 moves finished, the slowest call took 3.1 s, and 17 to the destroyed worker were refused. One coordinator was killed
after 96 s and restarted 60 s later; its generator also had connections to a second one. A worker's machine was destroyed after 197 s.

The run committed 50,385 transactions/s, and its worst second 46,600. No transaction failed, 366 tries were repeated, and 79 outcomes were
unknown. The p99 was 40 to 90 ms, and 158 for the generator of the killed coordinator. The slowest transaction took 2.9 s after the
kill and 0.7 s after the loss of the worker. At the end, no shard listed that worker, and no transaction was prepared.

During the warm-up, on a new cluster, some transactions took up to 4.4 s. I did not find the cause; the
first suspect is the queue that forms on the hottest rows before they start to speculate.

`bench/results/fleet` has the scaling figures and the timeline.

## Idle traffic of the controller

In the simulation, the leader of an idle cluster sent 5 responses per second to each node. The connections to
both controllers also had keepalives. A coordinator was already flat once it had closed its unused connections.

| Option | Assessment |
|---|---|
| Aggregate heartbeats through a tree of workers | Flat under load too, but a failed parent hides its children, and every report gains hops |
| Each idle node chooses a longer interval | In a partly busy cluster, a failover would choose among replicas with old reports |
| The leader grants a longer interval while all nodes are idle | Chosen. Under any load, nothing changes |

The monitor already counted its time in ticks, so omitting ticks scales every timeout at once. Two cases needed more. A new
leader waits one long interval for the first reports, and the leader asks a node whose connection has closed to reconnect.
Heartbeats now have a connection without keepalives.

| Workers | Messages per second from the controllers | From two coordinators |
|---|---|---|
| 40 | 210 | 21 |
| 120 | 214 | 15 |

The interval stops growing at 5 s, for 1,000 nodes. TCP's own keepalives, one per 30 s on each probe connection, are not
simulated and remain linear. A worker that fails silently in an idle cluster of 1,000 is noticed after 20 s, or 1.5 s after the first request.

## The first statement on hundreds of workers

With 300 workers, the first statement on all shards failed with 40001 for shard 119, in three runs of three. Its detail
was a TLS handshake that had timed out, and I first blamed the handshakes alone. But their timing could not give the same shard each time.
The statement waited before the retry of each failed call in turn, and the delays of 120 calls add up to its timeout of 3 s. A call
that was sent before the last delay is now repeated at once. This also applies to a statement that loses many workers in one failure.

The handshakes had timed out in the coordinator's own queue. That time no longer counts toward their timeout.

## With prefetching

These runs have the method above, but no ThinLTO or PGO, and last 10 to 14 s. "Before" is 7f8df20, and "after" has the changes of
cpu-per-transaction.md's fourth profile, with others. Each figure is one run, and all checks were exact unless stated.

| Build | Clients per generator | Transactions/s | Median p99, ms | Coordinator, µs | Its machine's idle time, µs |
|---|---|---|---|---|---|
| Before | 2,400 | 452,000 | 215 | 80 | 20 |
| After | 2,400 | 458,000, 464,000 | 207, 210 | 75, 73 | 26, 26 |
| After | 3,600 | 551,000 | 273 | 65 | 15 |
| After, coordinators with `--threads 4` | 2,400 | 528,000 | 186 | 67 | 17 |
| After, clients with TLS on 3 threads | 2,400 | 374,000 | 264 | 91 | 24 |
| Before; after; 50,000 offered | 300 | 50,000 | 40; 39 | 264; 265 | 730; 716 |

The coordinators' CPU time fell by 7%, and became idle time. With 2,400 clients the loop is bound by latency: a read takes 24 to 39 ms
while every machine has a free core, presumably in the links' pacing and in the queues of threads that share six cores. A coordinator's profile is
like that of a local one, with more cache misses, and its links have under a tenth of the samples.

At 50,000 transactions/s, a transaction causes about 10 packets and 48 context switches, and the tunnels use more CPU than the servers.
On another set of machines, the median p99 was 52 ms with polling and 37 without, in one run each. Polling had under 4% of the
samples there, so I attribute that to the hosts.

16 coordinators ran 581,000. My script wiped that cluster before 12 of its generators had finished their checks, and the next cluster, with 5 workers,
did not become ready beside the old coordinators. So scaling was not measured again.

## 300 workers with moves and kills

On 16 cores of a busy machine, with data on tmpfs, 300 workers and 8 coordinators were ready after 7 to 8 s, and served the offered
500 transactions/s with an exact audit. In another run they idled on 1.3 cores, with at most 46 MB per worker.

`many_processes.py` itself still did not finish in the 150 s that it was given. Its first step to restore the placement took 102 s, because the
cluster completes about five moves per second. The probe threads take about 40% of the cluster's CPU time, since each active worker
probes its peers at the same rate however few requests it has. That rate is the next thing to reduce.

One run omitted the restoration and the final check of the failback. It had two faults, the kills of two workers and of a worker and a coordinator,
beside at least 1,000 finished moves. The history check found no violation. The mix had a p99 of 4.7 s.

## The fleet with f42cea2

These runs use the shipped binary and the method of "The fleet after larger batches", on one set of machines. Rates cover the seconds in which
all generators ran. Every audit and order check was exact, no transaction failed, and 3 tries were repeated in all. The round trip
is the median time of a TCP connect from a coordinator to a worker: about 2.2 ms when idle, and 2.3 ms at 50,000 transactions/s.

The rows are in the order of the runs, and the tables grow within each cluster.

| Cluster | Load | Clients per generator | Seconds | Transactions/s | p99 of the generators, ms | Packets per transaction |
|---|---|---|---|---|---|---|
| First | Uniform | 3,600 | 60 | 504,600 | 285 to 336 | 0.57 |
| First | Uniform | 2,400 | 60 | 429,600 | 216 to 262 | 0.77 |
| First | Skewed | 1,200 | 20 | 318,100 | 164 to 195 | 1.4 |
| First | Skewed, 50,000 offered | 300 | 30 | 50,100 | 46 to 63; median 49 | 11 |
| First | Uniform, clients with TLS | 2,400 | 20 | 377,600 | 231 to 305 | 0.86 |
| Second | Skewed, 50,000 offered | 300 | 30 | 50,000 | 45 to 55; median 48 | 11 |
| Second | Uniform | 3,600 | 60 | 515,400 | 272 to 336 | 0.56 |

The peak is no higher than that of f6b6e68, which ran 506,000 for 20 s with 3,600 clients and 450,000 with 2,400. It is below the 551,000 of the
short run without ThinLTO and PGO. Those were other machines, so no difference can be attributed to the code.

At 50,000 transactions/s, the target is 20 ms plus five round trips, or 31.7 ms, and every generator misses it. The median generator's p99 was 16 to 17 ms for
reads, 28 to 31 for single-shard writes, and 69 to 78 for checkouts. The p99 of the round trip itself was 10 and 19 ms.

The second cluster's fixed rate started on newly loaded tables. Transactions took up to 4.6 s until 7 s after the start, which is 2 s after the warm-up,
and so the p99 of transfers was 1.4 s in that run. The first entries of the slow-statement log are updates of `inventory`. That fits the earlier guess of a queue on
the hottest rows before they speculate, but does not prove it.

**Lookups.** One pgbench client read random rows of a table with a million rows on the idle second cluster, for 3 s per run, and checked each row. By a local index on another
column, five runs on three coordinators had medians of 13.7, 13.2, 13.1, 19.0 and 13.1 ms. The p99 was 156 ms in the first, a few seconds after the load, and 24 to 39 ms in the others.
By the distribution column, the median was 2.6 ms and the p99 6.8.

**Scaling,** with 2,400 clients per generator and a new cluster for each run of 20 s. The three smaller clusters ran at the same time on disjoint machines, which changed
between runs. They alternated with the largest.

| Workers | Coordinators | Thousand transactions/s | Share of linear, by medians | By means |
|---|---|---|---|---|
| 5 | 2 | 102.2, 83.6, 105.7 | 100% | 100% |
| 10 | 4 | 169.4, 179.0, 159.5 | 83% | 87% |
| 20 | 8 | 330.0, 337.9, 338.2 | 83% | 86% |
| 40 | 16 | 579.3, 585.2, 577.1 | 71% | 75% |

The target of 85% is missed. About half of the gain over the earlier 64% is a slower base: 40 workers are 4% faster than then, and 5 workers are 6% slower.

**A failed load.** At the start of the second cluster, the controller suspected three healthy workers within 1.5 s of placing the shards, because their probes were late. It moved
their primaries, and moved them back 4 s later. `tessera bench load` had started right after `tessera admin wait`, and failed in its second `create_distributed_table`; my script
did not keep the error. It does not retry, and a second load succeeded. The later starts waited 5 s before loading. TLS handshakes at the start are the first suspect.

## K50 and K52 on one machine

Neither recurred on eight cores, which does not rule them out on a fleet.

- **K50.** Three starts of 40 workers with TLS, each followed at once by `tessera bench load`, had no suspicion and no error.
- **K52.** Three runs of the skewed mix at 2,000 transactions/s, right after a load of 100,000 listings, had maximum latencies of 10, 42 and 14 ms and no retry.
  A closed loop of 300 clients reached 2.2 to 2.4 s, and was no faster in its eighth second than in its first two. That fits a queue on the hottest rows, not new tables.

## What grows with the cluster

`message_count_benchmark` counts requests and syncs in the simulation, with 2,048 shards and one client. Each figure includes the background traffic of its duration.

| Per | Count | 4 workers | 40 | 300 | Why it grows |
|---|---|---|---|---|---|
| Idle second | Requests | 57 | 626 | 3,217 | 10 lease heartbeats per worker |
| Second after a request | Requests | 401 | 4,902 | 34,799 | 116 per worker |
| | Syncs, before equal ceilings | 15 | 222 | 1,708 | |
| | Syncs | 4 | 40 | 315 | One per worker |
| Transfer | Requests of the coordinator | 5.5 | 6 | 6 | |
| | Appends | 4 | 7.3 | 9.4 | Deferred outcomes share no message |
| | Syncs | 4.3 | 8.5 | 10.8 | The same; the limit is 12 |
| DDL statement | Requests of the coordinator | 45 | 189 | 1,229 | It changes every shard |
| | Syncs | 14 | 169 | 427 | The same |
| Move | Map deltas | 30 | 210 | 1,510 | Five versions reach every node |

`bench/run marketplace/cluster_size` measures real processes. One run on four shared cores, before equal ceilings, at 300 transactions/s:

| Workers | Idle cores | CPU ms per transaction | Per move | Per DDL statement |
|---|---|---|---|---|
| 4 | 0.12 | 1.7 | 122 | 50 |
| 40 | 0.23 | 4.8 | 414 | 161 |

Three causes are removed:

- **Handshakes after idleness.** Workers closed their probe connections after 10 s without a request, to avoid keepalives that those connections no longer have.
- **The probe rate** of a worker now follows its utilization, from 40 to 320 per second. It receives as many probes as it sends, so 40 find it about as soon as three peers did.
- **Ceilings.** Each peer asked for its own clock plus 2 s, and each slightly higher value cost a sync and notices to four witnesses. They now round to seconds.

With 120 workers on four cores, the first two changed the first 6 s at 300 transactions/s from a p50 of 991 ms to 3.2 ms, and `ALTER TABLE` from 1.7 and 5.6 s to 0.2 and 0.4 s.
Those are single runs, and the later one had a higher scheduling priority. The cluster idled on 0.6 cores in both, which extrapolates to 1.4 for 300 workers.

**300 workers did not start on four cores,** in one attempt before these changes and two after them. TLS handshakes took over half of the CPU time. This machine's OpenSSL configuration prefers P-384
for the key exchange, for which OpenSSL 3.0 has only generic arithmetic, and that dominated the handshakes' profile. Tessera follows the system's policy, so I did not override it.

Not changed:

- Longer or on-demand leases would save most of a lightly loaded worker's 66 lease requests per second, but lengthen a failover or each request.
- Every node copies and scans the whole map for each delta, about 0.2 ms each. A move takes 0.2 s at every size.
- A worker sends up to 80 notices per second to its witnesses, which are most of the other requests of a transfer on 300 workers.
