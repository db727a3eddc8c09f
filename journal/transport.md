# One connection per pair of machines

## Problem

Every pair of event loops had its own TCP connection: 18 between a coordinator with 6 loops and a
worker with 3. On 40 workers, a coordinator's machine sent 44,000 to 65,000 packets/s for about 20,000
transactions/s.

The fleet has 40 workers with 4 cores and 12 coordinators with 6, which also run the generators: the uniform
mix, 200,000 buyers and 1,800 clients each. Packets are counted on the interfaces of one worker and one
coordinator. Each figure is one run of 6 to 10 s. Repeated runs differed by up to 4%, and equal machines
by up to 80%. A and B are two sets of virtual machines, about 3 and 2 ms apart.

## Design

`SharedLink` multiplexes byte streams below `RpcConnection`. Each pair of loops still has its own handshake,
pending calls and close, so ordering, disconnect notifications and "not delivered" did not change.

- **Threads.** Links are spread over the existing loops. A dedicated I/O thread was not built: it adds two
  wakeups to every message, and limits TLS to one core.
- **Batching.** A batch counts as in flight for one round-trip time, which the link measures from echoed
  clocks. Explicit acknowledgements would be packets too. Queueing raises that time, so batches grow with
  the load. Outcomes, replication responses and lease renewals join whichever batch is next.
- **Large messages.** Channels take turns of 32 KiB, and `TCP_NOTSENT_LOWAT` keeps the backlog out of the
  kernel's FIFO queue. Messages of the same pair of loops still wait for each other. Channels have no
  receive window: senders already buffered without limit, and the callers bound what they have in flight.

## Peak

| Set | Variant | Transactions/s | Packets per transaction |
|---|---|---|---|
| A | Release 0.1 | 239,000 | 7.1 |
| A | Shared, not paced | 346,000 | |
| A | Two batches per round trip, at most 4 ms apart | 365,000 | 1.6 |
| A | The same, with timers aligned to 2 ms | 360,000 | |
| A | The same, with 8 partial replication requests in flight instead of 2 | 335,000 | |
| A | The same, without busy polling | 341,000, 336,000 | 1.9 |
| A | Without polling, one batch per round trip, at most 16 ms apart | 365,000 | 1.3 |
| A | Without polling, 3 replication successors per worker instead of 6 | 340,000 | 1.7 |
| A | Without polling and without TLS | 349,000 | 2.1 |
| B | Release 0.1 | 253,000 | 5.9 |
| B | Final code with sharing disabled | 234,000 | 4.9 |
| B | **Final: four batches per round trip, at most 8 ms apart** | 344,000, 332,000 | 2.8, 2.6 |
| B | Half that rate of batches | 338,000 | 1.9 |
| B | Final, with 18 coordinators | 468,000 | 2.3 |

Sharing is nearly all of the gain. I expected more from pacing, but the machines' tunnels batch packets
themselves, so their CPU time is far from proportional to the packet count. TLS costs about 3%, which is
within the noise. Fewer replication peers gained nothing and would concentrate a failover, so placement is
unchanged. CUBIC instead of the machines' default, BBR, made no difference.

## Latency at 50,000 transactions/s

| Set | Variant | p99 of the 12 generators, ms |
|---|---|---|
| A | Release 0.1 | 41 to 67 |
| A | Two batches per round trip; the link's loop does all writes | 51 to 82 |
| A | The same, not paced | 47 to 87 |
| B | Release 0.1 | 35 to 59 |
| B | Final: four batches; the caller's loop writes to an idle link | 37 to 54 |

The first version was a regression. A link carries about 270 messages/s at this load, which was just its
limit, so messages waited and few packets were saved. Each write also woke a second thread. I changed both
at once, and did not measure them separately. The target of 20 ms plus five round trips is still missed.

## Larger batches while a node is busy

The conclusion above, that pacing matters little, was wrong: with 1,800 clients per coordinator, the runs were
bound by latency, and the machines had idle time. Per packet, the tunnel and the kernel's threads cost 25 to 36 µs on each side.

For these figures, the setting changed every 1.5 s during one run, and counters in the servers gave the rate. Each
is the mean of two such intervals. The fleet is the same, with 2,400 clients per coordinator unless stated.

| Interval between batches | Peak | Packets per transaction | 600 clients | Skewed, 1,200 clients |
|---|---|---|---|---|
| A quarter of a round trip | 376,000 | 2.1 | 218,000 | 293,000 |
| That times u / (1 - u), for a utilization u, up to 8 | 400,000 | 1.2 | 217,000 | 285,000 |
| **That times 1 to 8, for u from 45 to 80%** | 431,000 | 0.8 | 218,000 | 293,000 |
| That times 1 to 16, for u from 40 to 83% | 435,000 | 0.6 | 213,000 | |
| Always two round trips | 436,000 | 0.6 | | |

A fixed long interval would delay messages at light load, where it saves few packets: at 50,000 transactions/s, one
round trip removed 10% of them. The round-trip time cannot tell the two cases apart, because large batches
bring it down from 9.8 ms to 5, against 2.7 at light load. The utilization of the link's loop can, and each batch carries it, since
a packet costs both ends. Background slices count as spare time, so a report does not slow other statements this way.

Without busy polling, the chosen variant ran 416,000.

## Loopback

One 8-core machine with 3 workers and a coordinator of 2 loops each, alternating runs of 8 s:

| Connections | 256 clients, transactions/s | One client |
|---|---|---|
| One per pair of loops (chosen) | 23,100, 22,700, 22,700 | 538, 790, 781 |
| Shared | 22,100, 24,200, 25,000 | 634, 569, 600 |

By the medians, sharing gains 6% at the peak and costs one client 23%, so loopback addresses do not use it.

## Roofline, calculated

A coordinator's machine spends about 90 µs per transaction in the server, 45 in the generator and 35 in
the tunnel, and 10 to 20% of its time is idle or taken by the host. 72 cores therefore allow 420,000
transactions/s, or 530,000 if packets were free. Workers are about 70% busy. 500,000 needs about 20 such
coordinators, or generators on other machines. With 10 workers, a coordinator reached 33,000 to 47,000
transactions/s instead of 22,000 to 36,000, so the number of peers still matters.

Two alternatives were calculated and not built:

- **io_uring** saves the entry into a system call, not TCP's work. A coordinator makes about one read or
  write on a link per transaction. At an assumed 0.3 µs each, that is under 1% of its 90 µs.
- **Followers that acknowledge to the coordinator** save one of a commit's four one-way delays, 1 to 1.5 ms
  here, or a tenth of a checkout's ten. But the mix logs about one entry per transaction that a client waits for,
  so a coordinator would receive four messages per transaction instead of two, and it is the bottleneck.

## Idle traffic

Keepalives made an idle coordinator's traffic linear in the worker count. They cannot simply stop,
because they are how a worker releases the locks of a coordinator that has vanished. After a minute without a
request, the caller asks whether the worker has state for the connection, and closes it if there is none and no
request followed the question. Only the caller closes, so no request gets an unknown outcome. The next
statement pays for the handshakes. The connections of probes hold no state and send no keepalives.

## A measurement error

Two runs failed their checks because my script's workers, on a fixed schedule, wiped themselves for the next
run while the generators were late. For the same reason, the rows with aligned timers and with 8 requests
are less certain: the workers changed their setting several seconds before the coordinators.
