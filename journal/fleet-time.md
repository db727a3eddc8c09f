# Where the time goes on 102 workers

The main job and six harder loads ran on 0714b008. Each figure is one run. Every money audit and order check was exact.

## Method

| | |
|---|---|
| Machines | 102 workers with 4 cores in three zones, 36 coordinators with 8, and 3 with 2 for etcd and the controllers. All are virtual AMD EPYC machines |
| Settings | The defaults: 2,048 shards, 3 replicas, TLS between nodes. The release build |
| Clients | One `tessera bench run --generators 36` on each coordinator's machine, with 500 connections. The peak has 3,600, the zone loss 1,000, and 50,000/s has 300 |
| Data | 10 million buyers and 50 million orders, which grew to 95 million. **This is far below the job's 9 TB,** and fits in memory. The machines had 8 GiB of disk |
| Network | User-space tunnels that use the machines' cores. A round trip takes 2.4 ms, and ten times that for 1 in 100 |
| Measurement | `bench/fleet/sample_machine.py` on each machine, and `bench/run fleet/time_table`. The runs last 15 to 65 s, after a warm-up of 6 to 10 s |

**Computing** is user time. **Disk** is I/O wait and the kernel time of the storage threads. **Sending** is all other kernel time, which includes wake-ups and the
kernel's threads. **Host** is the time that the hypervisor has withheld. The shares cover the seconds in which all generators ran, or for the load, up to the 90%.
An **equal share** is the number of transactions that the slowest generator has committed.

**The limits** are calculations:

- **A request** needs its round trips of 2.4 ms and a sync of 0.5 ms: 2.4 ms for a read, 5.3 ms for a write, and 12.5 ms for a checkout. The mix's median request is a write.
- **The rate** is 696 cores divided by 78 µs, or 8.9 million/s. That is 29 µs for the generator, 17.5 for 1.78 client round trips and 5 for batched syncs, which were measured with
  standalone programs, and an assumed 26.5 for cache misses, instructions and compaction. It counts nothing for the tunnels.
- **The load** writes 150 million rows on all replicas, at RocksDB's 1.6 µs for a sorted batch, on 408 cores: 0.6 s. Each worker's 0.3 GB of log would take 0.2 s.

## The table

| Phase | Result | Limit | Request, ms: median, p99 | Seconds until half, 90%, last | Workers, %: computing / sending / disk / host / idle | Coordinators | They waited for | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Load of 50 million orders in 144 sessions | 11.8 s | 0.6 s | | 11.4, 11.7, 11.8 | 12 / 20 / 8 / 9 / 50 | 5 / 8 / 2 / 6 / 80 | Each statement of 50,000 rows commits on all workers, so for the slowest one (inferred) | No tail |
| Uniform, 250,000/s offered | 250,000/s | 5.3 ms | 11, 200 | 23.8, 23.9, 25.0 | 14 / 39 / 8 / 11 / 28 | 11 / 29 / 0 / 13 / 47 | Round trips of 4.8 ms, and 39 at p99. A worker's 3 loops spent 1.1 s per second in the run queue | Its host withheld 46%; the median's 9% |
| **Skewed procedures, 250,000/s offered** | **74,000/s** | 250,000/s | 28,800, 33,200 | 37.4, 39.8, 40.0 | 9 / 27 / 7 / 9 / 48 | 6 / 17 / 0 / 10 / 67 | **Row locks:** `tessera_lock_waits` had about 17,700 rows for 18,000 connections | Waiting for others |
| Uniform, closed loop | 1,369,000/s | 8,900,000/s | 50, 553 | 16.0, 20.2, 25.0 | 26 / 36 / 7 / 9 / 21 | 26 / 42 / 0 / 7 / 24 | Round trips of 4.3 ms, and the run queue for 1.4 s per second | Its host withheld 25%; the median's 7% |
| Skewed procedures, 50,000/s offered | 49,000/s | 5.3 ms | 6, 204 | 19.7, 19.9, 20.0 | 8 / 27 / 8 / 12 / 45 | 5 / 15 / 0 / 12 / 68 | The offered rate. Reads alone have a p99 of 134 ms | No tail |
| Uniform, 250,000/s, beside 3 loops of snapshots | **66,000/s** | 250,000/s | 10,400, 15,300 | 12.0, 12.5, 15.0 | 8 / 24 / 6 / 10 / 52 | 5 / 16 / 0 / 8 / 71 | **Delayed acknowledgements** (inferred): 27 snapshots per second, so each took 110 ms | Its host withheld 51% |
| Uniform, 250,000/s, with a slot and its reader | **170,000/s** | 250,000/s | 4,200, 6,500 | 6.9, 7.6, 15.0 | 15 / 40 / 8 / 9 / 28 | 16 / 32 / 0 / 12 / 40 | **The network:** 14.4 packets per transaction instead of 8.3, and round trips of 17 ms | Its host withheld 57% |
| **Skewed with `speculate.sql`, 250,000/s offered** | **54,000/s** | 250,000/s | 11,700, 28,200 | 17.2, 18.5, 20.0 | 8 / 24 / 6 / 10 / 52 | 6 / 17 / 0 / 9 / 68 | **Row locks,** as above | Waiting for others |
| Uniform, 250,000/s; a zone's 34 workers lose power for 20 s | 249,000/s | 5.3 ms | 14, 272 | 53.3, 53.4, 65.0 | 15 / 36 / 7 / 8 / 34 | 11 / 29 / 0 / 14 / 46 | As without the fault. The worst second had 229,000, and 566 outcomes were unknown | Its host withheld 64% |

The rows are in the order of the runs. At a fixed rate, latency counts from the scheduled start, so seconds mean a backlog. The p99 is that of the median generator.
The cluster was ready 1.7 s after a coordinator's start. A log sync took 0.5 to 0.6 ms on the median worker in each run of the mix, so disks limit nothing here.

**10,000 connections on each coordinator** have no row, because the logins spread the generators' starts over 21 s. The cluster reached about 60,000/s per running generator, and then
degraded: 2.6 million retries, 77,818 failed transactions, 49,314 unknown outcomes, and 8,567 connections that clients gave up after 30 s. The controller suspected three workers, seven times
in all, and two had been suspected in earlier runs. At the peak of 129,600 connections, there were four suspicions and 1,195 unknown outcomes.

## What stands in the way

1. **Hot rows collapse.** Both skewed forms serve the offered rate for one to three seconds, and then fall to about a seventh of it. [hot-row-convoys](hot-row-convoys.md) has one cause, whose
   fix is not enough at this size: see below.
2. **One slow machine delays every commit beside a snapshot.** Rounds ask all workers, and the delay of acknowledgements is twice their time. The median worker lost 5% of its
   time to the host, and the worst 53%. Clock snapshots avoid the rounds, but are [off for correctness](cost-of-fixes.md).
3. **A slot's announcements double the packets.** That costs 15% on loopback, and a third here.
4. **Packets, not work.** At the peak, a transaction takes 337 µs, or 4.3 times the limit: 109 on workers, 86 on coordinators, 31 in the generator, 42 in the tunnels and 69 elsewhere,
   mostly in the kernel's threads. At 250,000/s it takes 1,377 µs, because it needs 8.3 packets instead of 1.0.
5. **The p99 of 20 ms cannot be judged on these machines.** Even at 50,000/s, a round trip has a p99 of 28 ms, and a tenth of the workers lose over a fifth of their time.
6. **Overload is taken for failure.** A worker with a slow host is suspected again and again, and each failover and failback aborts transactions.

## After that fix

13700875 ran on another set of such machines, with the same data. During its load, one worker was suspected, and each session's statement had to be repeated once; it took 12.6 s on the first coordinator.

| Phase | Result | Request, ms: median, p99 | Seconds until half, 90%, last | Workers, % | Coordinators | They waited for | Why the last was last |
|---|---|---|---|---|---|---|---|
| Skewed procedures, 250,000/s offered | **47,000/s** | 16,300, 36,400 | 30.1, 34.1, 40.0 | 7 / 23 / 7 / 8 / 54 | 5 / 13 / 0 / 8 / 73 | Row locks | Its host withheld 49% |
| Uniform, 250,000/s offered | 253,000/s | 14, 227 | 5.7, 5.7, 12.0 | 14 / 41 / 8 / 9 / 28 | 11 / 29 / 0 / 16 / 44 | Round trips of 5.7 ms, and 62 at p99 | Its host withheld 61% |
| Skewed procedures again | **81,000/s** | 9,400, 16,500 | 16.0, 16.6, 20.0 | 9 / 30 / 9 / 9 / 43 | 7 / 18 / 0 / 12 / 62 | Row locks | Its host withheld 60% |

## After the second fix

67944b40 has the [repeated speculation](hot-row-convoys.md#the-second-cause-expired-windows) and the [confirmation of reads](confirmation-rounds.md). It ran on a third set of such machines, whose hosts withheld about three times
as much. The load took 24 s, with seven suspicions of workers in the whole run. **So these rows do not show the cost or gain of either change.**

| Phase | Result | Request, ms: median, p99 | Seconds until half, 90%, last | Workers, % | Coordinators | They waited for | Why the last was last |
|---|---|---|---|---|---|---|---|
| Uniform, 250,000/s offered | 225,000/s | 92, 776 | 6.0, 7.6, 14.0 | 14 / 32 / 7 / 25 / 23 | 11 / 27 / 0 / 30 / 32 | Round trips of 12 ms, and 84 at p99 | Its host withheld 65%; the median's 31% |
| Skewed procedures, 250,000/s offered | **58,000/s,** as the sum of the generators' rates | 15,000, 25,200 | The runs did not overlap | | | Row locks | |

Each generator [replaced the procedures](bugs/generators-replace-running-procedures.md) at its start, beside the others' calls. That spread the starts over 52 s, and disturbed the earlier runs of the procedures too.

Not run: data beyond memory, the spike on one listing, moves, and 1,000 machines.
