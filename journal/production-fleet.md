# The production day and the peak on separate machines

## Does the day hold 250,000 transactions/s?

One machine of 32 cores cannot answer this. Its peak with procedures is about 190,000 transactions/s with nothing beside the mix,
because the clients need the other half of its cores. It also has no links, which decide how many messages share a packet.

The smallest cluster for the question must carry the rate with one of three zones down. The earlier [scaling runs](fleet.md) suggest
about 15,000 transactions/s per worker of 4 cores, which gives 30 workers and 12 coordinators, and one machine for the staff, the feed and the archive.

### The first attempt

The release build of 49552316 ran on those 43 machines for nine minutes, with TLS between the nodes and a round trip of 2.2 ms. The hosts withheld
0.5 to 1.4 cores per machine on average. The day's benchmark needs a remote shell, which these machines lack, so a script ran one
`tessera bench run` beside each coordinator and caused the events. Every generator's audit and order check was exact.

| Load | Clients | Transactions/s | Latency |
|---|---|---|---|
| Procedures, 100,000 offered | 3,600 | 97,800 | p99 176 ms; up to 4.6 s for one generator |
| Procedures, 250,000 offered | 14,400 | 41,100 | Median 9 s |
| Interactive with `speculative_increments`, 250,000 offered | 14,400 | 45,100 | Median 14 s |
| Uniform procedures, 120,000 offered, with `ADD COLUMN` | 9,600 | None for 59 s | |

So the answer was no, for reasons that loopback with 384 clients had never shown. The archive and the feed also fell behind by 0.7 s per second.

### `ADD COLUMN` stopped the cluster

One worker's event loop was saturated, and all others were idle. It had the advisory lock of the table. The DDL waited for thousands of
holders, and each of thousands of waiters sent deadlock probes, which the DDL's wait forwarded to every holder. The messages that would have released
the holders queued behind those probes. The stall ended when a later event killed that worker.

| Option | Assessment |
|---|---|
| Drop other waits' probes at a wait with many blockers | Misses a cycle through two such waits |
| Point later waiters at the first one in the queue | Chooses victims whose abort resolves nothing |
| **Combine the probes at such a wait, and pace them** | Finds every cycle, since [a correction](bugs/paced-probes-displace-each-other.md). With 100 holders and 100 waiters, a test bounds the probes at 25,000 per second; unpaced, they would be 40,000, and grow with the product |

One machine shows it too, with 5,000 clients and development builds, in one run each at a load average of 220. Before, the statement failed with 40001
after 29 s, in which almost nothing committed. Afterwards it took 3.2 s, and the mix's worst second had a fifth of its rate.

### Speculation collapsed

`hot_mix_benchmark` reproduces it in the simulation. An exclusive request on the hottest row waits for all pending increments and then holds the
row for about three round trips, so the row passes under 100 of them per second, of 3,100 arrivals. Two rules produced far more:

- A coordinator's loop did not speculate until a statement had committed 16 times. Each of 72 loops began with exclusive requests.
- A window that expired after 500 ms ran again with exclusive locks, and stopped its loop's speculation for 16 commits. The longer queues expired more windows.

The cells are the committed share of the offered transfers as calls, in the last second of each run, with each change added by a temporary switch.

| Variant | After a cold start | After a session has held the hottest row for 700 ms |
|---|---|---|
| Before | 39% | Not reached |
| Queued increments overtake in a deadlock, instead of a victim | 51% | |
| The same, and queued increments go first after every two exclusive requests | 15%: the exclusive queue drains more slowly | |
| **An unknown statement may speculate** | 97% | 43% |
| **And an expiry does not stop the loop's speculation** | | 131%, still uneven |
| **And the rerun speculates again** | | 100%, within 0.5 s of the release |

For checkouts, only the last step recovered. Keeping a row hot while it has any pending increment changed nothing. Making it hot at the first waiter
halved the dip of the first 250 ms, and was left out because a few sessions would then speculate.

Speculative reruns are limited to eight, because each restarts the session's timeouts, so a stall of over 4 s can still cause the collapse. So can a 40P01
or 40001 of an interactive transaction, which stops its statement's speculation on that loop for 20,000 commits.

## Is the uniform peak 1,000,000 transactions/s on 100 workers?

The counts on one machine show no cost per transaction that grows past 40 workers, but they omit the links, on which 40 workers had reached only 71% of
linear scaling. So the answer needs 100 workers, with their 40 coordinators, and 5 workers as the base.

The same machines repeat the first question with the two fixes. That uses 40 workers and 16 coordinators, because 30 had a uniform peak of only about 310,000,
and the other machines are added afterwards.

These runs used the release build of 86f400c8; the day and the runs on 5 and 100 workers also had b23f6874's fix. 57 machines were held for 19 minutes, and 84 more for the last four. The round trip was 1.9 to 2.7 ms, and the hosts withheld 0.1 to 1.0
cores per machine on average, and up to 4. Each row is one run. Every generator's audit and order check was exact.

| Workers | Load | Clients | Transactions/s | Median ms | p99 of the median generator, ms |
|---|---|---|---|---|---|
| 40 | Interactive with `speculative_increments`, 250,000 offered | 16,000 | 249,000 | 35 | 229 |
| 40 | Procedures, 250,000 offered, twice | 16,000 | 104,000 and 107,000 | 7,000 | 13,000 |
| 40 | The same with b23f6874's fix | 16,000 | 232,000 | 42 | 403 |
| 5 | Uniform, three clusters at once | 4,800 | 65,000, 54,000 and 46,800 | 45 to 57 | 263 to 439 |
| 40 | Uniform | 38,400 | 411,000 | 58 | 358 |
| 100 | Uniform | 96,000 | 750,000 | 72 | 682 |

**The peak is 750,000, at 69% of linear scaling from the median of the three bases.** Both targets are missed. From 5 to 100 workers, a worker's packets per transaction rise from 0.4 to 1.4,
its CPU time from 128 to 182 µs, and a coordinator's from 100 to 133. The base is half of that in [the earlier runs](fleet.md), which had other machines and no zones.
No old build ran on these machines, so a regression is not excluded.

**The fix of the reruns had no effect on real connections.** The queues on the first sellers still grew to thousands. A rewind of the protocol cycle discarded its mark, so the rerun could not hide its
increments. The simulated client has no such mark. The same gap had hidden a bug of the first reruns, and this time too the test on a real connection came second.

### The day on 40 workers

One run of 150 s offered 250,000 transactions/s as procedures, beside lookups, reports, audits, an archive on S3 and `pg_recvlogical`. **It did not hold the rate:** it averaged 86,000.

| Seconds | Event | Transactions/s |
|---|---|---|
| 0 to 12 | None | 196,000 to 279,000 |
| 12 to 33 | `ADD COLUMN`, which took 21 s. A coordinator was killed at 27 s | Almost none |
| 33 to 140 | A destroyed worker, then the loss and return of a zone | 24,000 to 187,000 |

- No transaction failed, every finished audit was exact, and the 67,000 outcomes that clients' timeouts of 10 s left unknown were looked up. The archive was not restored.
- The cause of this second stall of DDL is not established. Unlike in the uniform mix, many holders of the table's lock wait for hot rows whose holders wait for the table, and the run
  preceded 5bec6328, without which paced probes could replace each other.
- The rate never recovered. A stall of over 4 s ends the speculative reruns, which is the likely reason.
- The archive and the feed fell behind from the start, by about 0.7 and 0.5 s per second, and did not catch up at a third of the rate.
