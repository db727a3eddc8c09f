# Cores that follow the load

## Problem

On 16 cores, a local cluster kept 13 busy at 10,000 transactions/s, because all 14 loops polled. The
address of `cluster env` reached one coordinator, so its clients had 3 of the 6 coordinator loops and
failed with that process. A surviving coordinator could not use the cores of a dead one.

Figures are from `bench/run marketplace/mix_cpu` with 200,000 buyers and uniform keys. Each is one run of 4 s
unless stated. One unchanged binary took 131, 124 and 88 µs per transaction at the peak within six
minutes, so only large differences count.

## Polling

| Policy | Cores at 10,000/s | p50 there, ms | 16 clients, transactions/s | One client |
|---|---|---|---|---|
| After 32 waits below 1 ms (0.1) | 13.0, 13.1 | 0.9 | 19,373, 19,436 | 1,379, 1,096 |
| And only at 40% utilization, or on the sole active loop | 7.3 | 1.1 | 16,972 | 1,262 |
| **The same at 50%** (runs of 1.6 s) | 7.0, 6.7 | | | 1,220, 1,250 |
| At 40%, with Unix-domain sockets | 6.6 | 1.1 | 15,491 | 1,390 |
| And sleeping 100 µs without wakeups instead of polling | 5.6 | 1.6 | 8,434 | 1,316 |

The length of the waits cannot tell light from heavy load: at 10,000 transactions/s a worker loop already
has an event about every 70 µs (estimated from message counts). Utilization can. The price is an eighth of
the throughput of 16 closed-loop clients.

The target of 4 cores is missed. Without batches, a transaction causes 9 context switches and costs
110 µs in log syncs alone. Delaying wakeups saved one core and halved the throughput of 16 clients, so it
was dropped. Not built: running several loops on one thread at light load, and sending entries to the
third replica only in batches.

## One address

| Option | Result |
|---|---|
| A proxy process | Two more socket operations per message, and a single point of failure |
| A list in `PGHOST` and `PGPORT` | libpq 15 tries it in order, and other drivers expect one number |
| Passing sockets from the first coordinator | Its port must reach only itself, and fails with it |
| **A further port with `SO_REUSEPORT`** | No cost per message; the kernel drops a dead listener |

A cancel request is a new connection and reaches the wrong coordinator half of the time, which forwards
it. A coordinator joins the port only once it has a cluster map. The coordinators now
[share one socket](bugs/paused-coordinator-blocks-shared-port.md), because a paused one kept its share of new connections.

512 clients on this port ran 129,488 transactions/s, against 134,748 on the coordinators' own ports.

## Spare loops

Giving every coordinator enough loops for a failure costs throughput while all are healthy: 2 x 4 loops
ran 101,000 and 94,000 transactions/s, alternating with 121,000 and 131,000 for 2 x 3. Sessions cannot move
between loops, but the clients of a dead coordinator reconnect anyway. So a coordinator has spare loops
that get new connections only while a peer's pid file is unlocked, and a connection goes to the usable
loop with the fewest. The kernel releases that lock as it closes the peer's sockets; the cluster map would
report the failure only after the clients have reconnected.

## Delays at light load

The target of 2.5 cores at 10,000 transactions/s **is still missed**. Commit a7e037bc has the variants below, and 68c30450 removes them.

Four workers with two loops and two coordinators with three ran 6,000 uniform transactions/s, built with `-O2`. They shared four cores with the generator and with
compilers, which already forms batches, so an idle machine could gain more. Each row is one run of 2 s, and its latency says little.

| Variant | µs per transaction | Of those, log threads | Context switches | p50, ms |
|---|---|---|---|---|
| None, first and last | 496, 512 | 89, 97 | 10.6, 10.4 | 1.9, 3.2 |
| The third replica gets its entries every 10 ms | 482 | 77 | 9.9 | 2.3 |
| Primaries flush at multiples of 1 ms | 524 | 78 | 9.8 | 2.9 |
| And sync 0.1 ms later, together with their peers' entries | 534 | 80 | 9.8 | 2.9 |
| And the late third replica | 476 | 76 | 11.5 | 2.2 |
| At multiples of 2 ms, syncing 0.15 ms later | 470 | 66 | 10.3 | 2.1 |
| Loops ignore wakeups, and poll every 0.5 ms | 414 | 74 | 11.3 | 4.5 |

I had expected a quarter from pacing. But a loop appends about one entry per millisecond at this load, so only a delay of several would form batches. The profile is flat:
context switches have 17% of the samples, and the user code costs about three times as much as at the peak, presumably through cold caches.

**Fewer loops are the one large gain without a delay.** At 5,000 transactions/s, one loop per process cost 418, 389 and 403 µs, alternating with 526, 513 and 538. Part of that comes from
fewer links, which loops that merely share a thread would keep. Shards and sessions cannot move between loops, so neither form was built.
