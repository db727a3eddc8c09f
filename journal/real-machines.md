# Faults on real machines

Killing a process keeps the page cache, so only a power loss tests that the right bytes are synced.

## Setup

Eight virtual machines with a round trip of about 4 ms: five workers with 2 cores each, two with a
coordinator, a controller and etcd, and one with etcd and the clients. 2,048 shards, 3 replicas, 200,000
buyers. Three wall clocks were set off by +40, -30 and -90 s. `faults.recorder` and `tessera bench` with
128 clients ran throughout, and saturated the workers.

Faults, in order: power loss of a worker; isolation of a worker; power loss of a coordinator's machine;
power loss of all workers; a one-way partition; a pause (first run) or a worker cut off from the other
workers (second run); a split into two halves; power loss of all seven servers; a worker destroyed, and
replaced 40 s later by an empty machine.

| Run | Load | Acknowledged orders | Unknown, of which stored | History check | Audit |
|---|---|---|---|---|---|
| 1 | Uniform mix, 250 s | 338,704 | 131, 81 | No violation | Exact |
| 2 | Skewed mix with escrow, 270 s, 471 shard moves and primary transfers | 359,281 | 184, 85 | No violation | Exact |

Every acknowledged order was stored. In the second run, four clients moved the shards of the hottest
listings and of the recorder's lists without pause, so faults fell into copies and cutovers at random;
no fault was aimed at a particular step. 69 further requests failed, most of them because they named a
worker or coordinator that was down.

After a power loss of a coordinator's machine, its clients waited for their own 30 s timeout, because
nothing resets their connections.

## A saturated worker was taken for dead

Loading 5 million rows into a table that is not distributed made three workers miss their heartbeats.
The transaction is prepared on one shard, and a checkpoint serialized all 1 GB of it on the event loop.
A checkpoint now waits while a replica holds more than 16 MiB of prepared writes, and the same load ran
without a failover at a load average of 79. The root cause remains: prepared writes belong in the
store, not in the saved state. Their chunks are also applied one round trip at a time, so the first
read after that load waited for more than 20 s.

## Faults aimed at the cutover

Random faults rarely hit a cutover, which lasts milliseconds. A script froze a process when its log showed
the drain, the takeover or the appointment, and the machine then lost power or was partitioned.

| Run | Moves | Result |
|---|---|---|
| Decision after the prepares | 1,284 | Exact audit; no history was recorded |
| Parallel commit | 881, with 11 aimed faults | No violation in the history; 18 of 18 audits exact |

With debug logging to a saturated disk, workers missed heartbeats; at the default level they did not. The
logger writes on the event loop, which is the likely cause.

## Power loss with spills and loads

One run of 150 s with 2501f7f on 4 workers (2 cores, 256 MiB, 64 shards, no TLS) and 2 coordinators. Three workers also ran
etcd, and two a controller. The mix ran beside a repeated `UPDATE` of 200,000 rows of 260 bytes, a reader of that table, and
a loop of `DROP INDEX` and `CREATE INDEX` on the orders. Five power losses dropped unsynced writes: two of one worker, one
of a coordinator, and two of all four workers with etcd.

| Check | Result |
|---|---|
| Money | 13 audits during the run and the final one were exact |
| Orders | All 33,063 acknowledged ones were stored, and 8 of the 43 with an unknown outcome |
| The large update | 26 were acknowledged and 6 gave 40001. Every row had the value 26 |
| Its reader | All 139 results had every row, with equal values |
| `tessera check` | Replicas, indexes and placement were equal |

The mix's 64 clients ran only 570 of the offered 1,500 transactions/s. The outages and the index builds, which block writers,
are the likely causes; the run did not separate them.

## Time leases, early release, direct log writes and ingested files

**The question:** do these four keep P1 to P7 when machines lose power, and when each has its own clocks and a real link?

One machine cannot answer it. The recorded histories there kill processes, which keeps the page cache, and the power-loss shim sees neither
the kernel's ordering of direct writes nor the renames and links of an ingestion. All of its processes also share one monotonic clock, whose
rate the time leases assume to be bounded between machines.

The smallest cluster for that has seven machines: four workers, so that shards can move, two coordinators, and one for the clients.

Both runs used the release build of 2d3f1a52 without TLS, with 256 shards, 2 cores per server, and etcd on three of the workers. A history
recorder with list appends, guarded increments and mutex rows ran beside the skewed mix, continuous shard moves, and a loop of
`INSERT ... SELECT` of 400,000 rows into new tables. The machines were held for ten minutes.

| | First run | Second run |
|---|---|---|
| Mix | Procedures, 1,500 tps offered, 150 s | Interactive, 800 tps offered, 170 s |
| Round trip | About 1 ms | 3 to 5 ms |
| Power losses | One worker, one coordinator, all workers, all servers | One worker 7 times, all workers 3 times |
| Other faults | 3 clock steps of up to 1 h, 3 partitions, 1 pause | 7 clock steps, 3 pauses |
| Moves | 226 | 300 |
| Recorded commits and checked values | 14,085 and 47,610; no violation | 9,975 and 29,408; no violation |
| Acknowledged orders | 86,958, all stored | 52,591, all stored |
| Audits | 13 exact, 1 without a result | 17 exact |
| Loads | 14 whole, 5 aborted and empty | 29 whole, 6 aborted and empty |

`tessera check` passed after each. Since their last restart, the coordinators had taken 88% of their snapshots from time leases, and no node
had seen a violation of the clock rate.

What this does not show:

- The simulated power loss drops buffered writes, but keeps direct ones and the memory under `/dev/shm`. A missing sync after a direct log
  write would therefore pass. The restart proof was tested against a disk that had lost data, which is harder than a reboot.
- The checks of delays were off, because the recorder did not know the faults' times. After a coordinator's power loss, its clients waited for their 10 s timeout.
- The nodes' logs were lost with the power, so a crash that a later restart covered would have gone unseen. No counter shows that files were ingested.
