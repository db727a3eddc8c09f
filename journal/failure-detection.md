# Failure detection and the short lease

## The problem

`bench/run failures/latency_events` showed a slowest transaction of 1.5 to 2.0 s after a kill, and 3.0
to 3.5 s after a pause. A worker that was cut off from the coordinators only, was slow, or had a hung
disk never lost its primaries. The path of the slowest transaction had these waits:

| Step | Before | Now |
|---|---|---|
| Detection | 1.5 s without heartbeats | A refused connection, or a probe 100 ms late at two nodes |
| Planning | The controller's next 100 ms tick | At once |
| Earlier lease | 1 s, then the next 100 ms tick | 150 ms, with a timer of its own |
| Calls to a paused primary | 3 s without keepalives | Closed when the map arrives |
| Recovery's question to a replaced home shard | 3 s | Dropped at the new epoch |
| Repeating a failed question | 100 ms, once per link of a chain of early releases | From 1 ms, in log order |
| The coordinator's retry delay after 150 ms | 32 ms | 20 ms |

The write to etcd, the sync of the map, the takeover and the new ceiling take one sync each, and
overlap with the lease wait, except for the last.

## Options

These were compared by reasoning; only the chosen ones were built.

**What to observe.** Timing the ordinary requests costs no messages, but a request can wait for a
lock, and an event loop can be busy for 100 ms with one statement. A failover would then abort that
statement and send it to the next worker. Probes between threads that do nothing else tell a busy
process from a stopped one. They go per pair of processes, not per pair of loops, and a node sends at
most 320 routine probes per second.

**Who probes.** Heartbeats every 30 ms would cost the controller 33,000 messages per second at 1,000
nodes, also when idle, and would miss a partition from the coordinators. So the nodes that carry
traffic probe, and the controller asks idle ones only when somebody has a suspicion.

**Abandoning calls.** Ending single calls at a new epoch needs a check in each sender, and a new way
to be wrong about delivery. Closing the connections needs neither: the simulation already resets
connections at random. The price is that calls to the shards that a failed worker keeps fail too. A
planned transfer closes nothing.

**The lease.** A fixed 150 ms would never be valid on arrival over a round trip of 135 ms, and the
shard would be down instead of slow. The holder therefore asks for a tick plus three response times.
A refused connection does not end a lease early, since a firewall can send the same reset.

**Disks.** Comparing a worker with the whole cluster would accuse all three replicas of a shard that
takes a bulk load. It is compared with the workers that log the same entries.

## Measurements

One run on 8 virtual machines (5 workers and 2 coordinators of 4 cores, round trips of at least 2 ms)
offered 5,000 tps of the skewed mix with escrow, at a p50 of 10 ms. The audit was exact.

| Event | Suspected after, at most | Slowest transaction, with retries |
|---|---|---|
| Power loss | 0.3 s | 565 ms |
| Isolation | 0.3 s | 447 ms |
| Pause | 0.3 s | 386 ms |
| Cut off from the coordinators | 0.6 s | 659 ms |
| 150 ms of network delay | 0.3 s | 544 ms |
| Disk limited to 10 operations per second | 2.1 s | 285 ms |

A whole cluster, its load generator and 8 busy loops shared 2 cores for 7 minutes, on a machine with a
load average near 100. No worker was suspected.

## What failed

- Starting to serve required only recent contact with a majority, on the guess that each response
  checks the lease anyway. The first seed of `replication_simulation_test` found a deposed primary
  that started after its successor. It requires a lease again.
- A probe on a new connection had 250 ms. When 100 workers started with TLS on a busy machine, 15 were
  suspected within 2 s, because their handshakes queued. Only an open or lost connection now has a
  short timeout. Coordinators keep theirs open, so an idle cluster still has observers.
- A failover 1 ms after a kill chose replicas by lag reports that were up to 200 ms old. The request to
  probe now also triggers a heartbeat.

## Overload

A cluster of 4 workers and 2 coordinators shared 2 cores with its generator for 30 minutes, at b918eee. 256 clients ran in a closed
loop, at 7,140 transactions/s. Compilers and tests used the same cores, at load averages of 40 to 440 on 32 cores. No worker was suspected, no primary
changed, no transaction was retried, and the audit was exact. The slowest transaction took 1.3 s.

## Slow workers, hung reads and busy links

The durations are from `failover_test.cpp`, in virtual time, with three seeds.

- **A worker that is stopped for 80 of every 100 ms** answered every other probe in time, and each such answer cancelled 50 ms of the slow ones.
  The rule now limits the mean round trip.
- **Hung reads** are measured at the system call. Timing whole store operations would accuse a worker for one long scan over tombstones.
- **A kill** waited for the lease of 150 ms: the slowest transaction took 143 to 175 ms on lightly loaded links. A shorter lease for all links would need more heartbeats.
  Links with 100 quick responses per second now ask for 60 ms, which gave 88 to 123 ms under a heavier load. A pause takes 162 to 198 ms there, and is bound by its detection.
- **When all workers slowed down at once,** the first probes timed out before any response had raised the allowance, and a changed schedule made a test fail.
  The waits of outstanding probes now count toward the median.
- **Stalls of one worker after another** each caused a failover and a failback. After two, reports must agree for 1 s. A real pause then costs that much; a kill does not.

Real processes showed no clear gain. `latency_events` offered 2,000 transactions/s to development builds on three cores, at load averages of 25 to 70.
In two alternating runs the slowest transaction took 195 and 214 ms before these changes and 256 and 156 ms after them for a kill, and 233 and 247 against 309 and 268 ms for a pause.
The paused worker's own wait then shifted the median of the peaks. Peaks and waits now have separate medians, which was not measured. Neither was the slower catch-up on busy hosts.

## A handover to a worker that has just started

`Cutover.RollingRestartCausesNoClientError` took 718 ms on seed 1 after the changes above, which had only shifted its schedule. The first guess, the lease of 1 s
that a restarted voter assumes, was wrong: the old primary's release voids that. A trace showed a wait of 686 ms for a time lease. The successor had just started,
so it was no member of that lease's term, and it was chosen because it had the fewest primaries.

Ending a term early would need an acknowledgement from every coordinator. Instead, a successor must have reported for 1 s. Seeds 1 to 24 pass.
A requested move to such a worker can still wait.
