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

`bench/cluster/many_processes.py` has not completed it. With 300 workers, `ShardMover.restore_placement` timed
out after the first fault in three runs, the last on 32 otherwise idle cores. There the moves were slow and
not stuck: about two finished per second, each within 10 s, at a load average of 400. The mix beside them had an
exact audit, but ran only 746 of the offered 1,000 transactions/s (414 on 8 cores). A profile of 4 s was mostly
the kernel's scheduling and wakeups, with 20% I/O wait. Every change of the map reaches all 300 workers,
which each sync it to the one disk; that is the first suspect.

With 500 workers on 8 cores, the recorded clients made no progress in time
for the first fault, while the mix ran 704 transactions/s.

On machines whose range of ephemeral ports is 16384 to 32767, `cluster start` with 300 workers failed twice
with "Address already in use", because its block of ports assumes Linux's default range.
