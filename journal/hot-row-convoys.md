# Hot rows collapsed at the start of a load

## The problem

[On 102 workers](fleet-time.md), the skewed mix served the offered 250,000 transactions/s for one to three seconds. Then nearly all 18,000 connections waited for row locks, for longer than
the runs of 28 and 48 s. This is the stall on new tables that [fleet](fleet.md) could not trace (K52, part of B44).

Each coordinator thread let a statement speculate only after 16 of its own commits. With 288 threads, that is 4,608 transactions for each statement, and about 7% of those name the hottest row.
They take its exclusive lock, for 22 ms each in the simulation. Their number also makes the row refuse speculation, so further requests join them, and all increments queue behind. The stall thus grows with
the number of threads and with the rate. Transfers are 2% of the mix, so they learn last, and their learning slows down with the cluster.

## Wrong guesses

- **Reruns after the window of 500 ms start the queue.** The interactive form had no rerun, and the procedures only 392.
- **Exclusive and shared requests alternate, and each exclusive one waits for a whole group.** Granting all queued increments together did not end the collapse, in the simulation or below.

Counters in a simulation with 64 threads showed that a tenth of the requests for hot rows still came from threads that had not learned, seconds after the start.

## Options

18 workers and 12 coordinators with 96 threads ran a development build with temporary switches. Each cell is one run of 20 s on a new cluster, and shows one of the 12 generators: the
share of its offered rate that it committed, and its p99. All checks were exact.

| Variant | Procedures, 60,000/s | Procedures, 72,000/s | Interactive with the option, 60,000/s | The same, 72,000/s |
|---|---|---|---|---|
| 16 commits first | 86%, 4,850 ms | 70%, 6,420 ms | 100%, 1,260 ms | 100%, 2,870 ms |
| All queued increments are granted together | 95%, 4,100 ms | | | |
| The same, increments never overtake as lock holders, and pass the queue in a deadlock | 88%, 5,770 ms | | 100%, 2,870 ms | |
| **No commits first** | | **100%, 150 ms** | | 100%, 92 ms |
| The same, with grants together and passing in a deadlock | | 100%, 80 ms | | |
| One commit first, with those two | | | | 100%, 113 ms |

## The choice

A hidden increment speculates from its first run, because a wrong guess costs one rerun and no client sees an error. After that it needs the 16 commits, as before.
The changes of the queue are not kept: their gain is within the noise of one run, and they would change the order that deadlock detection and revalidation rely on.

**That is not enough on 102 workers.** With it, 13700875 committed 47,000 of the offered 250,000 transactions/s on another set of machines, and 81,000 in a second run on the same
coordinators. Uniform keys ran at the full rate in between. So the first commits are one cause, and there is another. The hot rows' workers were as idle as the others. Both runs had about
40 reruns per second, from their third and tenth second on.

## The second cause: expired windows

A transaction whose window lasted 500 ms ran again under exclusive locks, and so did the next 16 on its thread. One slow machine expires many windows at once. Each exclusive request then waits for the
slowest of the row's holders, and the increments behind it let further windows expire. The state sustains itself.

A simulation showed that: 18 workers, 24 coordinators, 2,000 clients that offer about 7,000 procedure calls per second on 100 listings, and round trips of 2.4 to 7.2 ms. Each node pauses about every 1.5 s,
for 5 to 50 ms, and one time in ten for 50 to 650 ms. Without the long pauses there was no rerun and no collapse. Cells are the commits in the last second of 14 or 16, for two seeds.

| Runs that may speculate | The thread's next 16 transactions are exclusive | Commits |
|---|---|---|
| 1, as before | After the expiry | 1,273 and 1,178 |
| 1 | Never | 683, after 10 s with one seed |
| 2 | After the last expiry | 924 and 1,413 |
| 2 | Never | 6,948 and 3,198 |
| **3** | **After the last expiry** | **5,421 and 6,850** |
| 3 | Never | 6,550 and 5,733 |
| 6 | After the last expiry | The same history as the row above |

So the reruns matter more than the 16 commits. Three runs outlast the pause after which a worker is replaced. A transaction that is always slow now wastes 1.5 s instead of 0.5 s,
once in 17 calls.

**It did not end the collapse [on 102 workers](fleet-time.md#after-the-second-fix).** That run had slower hosts, on which some coordinators had a p99 of seconds with uniform keys, and the generators' DDL disturbed it.
Such a coordinator can use up all three runs. The next step is to end a window only when a lock probe waits for it, so that slowness alone never causes an exclusive lock. That needs a message from the probe's worker.

**Interactive increments with `speculative_increments` still stall.** Their 16 commits protect an application that reads after its `UPDATE` from 40001 and 40P01, and the first burst is
when all of its clients are exposed. Untried: sharing the evidence among a coordinator's threads, which divides the queue by their number, and delaying a thread's requests for hot rows until it has learned.
