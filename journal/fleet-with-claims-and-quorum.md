# Claims and the timestamp quorum on 40 workers

**Questions,** which one machine cannot answer, because it has no links and no slow machine:

1. Does the skewed mix stay within 10% of the uniform one through the triggers that collapsed 0.8, and does DDL pause it for under 1 s?
2. Do an ordinary role, a loop of `REPEATABLE READ` lookups and a slot each leave 90% of the uniform mix? With all three, is it as fast as the build before the quorum with none?
3. Which variant of the quorum's rounds is best on slow links?

**Answers:** nothing collapsed, and the skewed mix averaged 94% and 92% of the uniform one, but `ADD COLUMN` paused it for up to about 1.2 s. A role, a reader and a slot
together left 95%, which equals the former build with none. The hosts' noise hid the variants' differences.

## Method

The machines, terms and limits are those of [fleet-at-brief-size](fleet-at-brief-size.md): 40 workers with 4 cores in three zones, 12 coordinators with 8, and TLS. The build is c1aaa509 with
the switches of a933df3e at their defaults, and the former build is 41feb25b. The data had at most 2.5 million orders at the start, and fits in memory. There were 8,400 connections, as an ordinary role
unless a row says otherwise. **Each row is one run of 12 to 40 s, and the hosts withheld up to two thirds of a coordinator.** Every audit was exact, and no transaction failed.
Slow workers were suspected without a fault, 15 times in the first cluster's first 13 minutes, which explains unknown outcomes in runs without triggers (inferred).

## Hot rows

| Load, offered per second | Served | Limit | Request, ms: median, p99 | Seconds until half, 90%, last | Workers, %: computing / sending / disk / host / idle | Coordinators | They waited for | Why the last was last | Unknown |
|---|---|---|---|---|---|---|---|---|---|
| Uniform, 120,000 | 116,000 | 6.7 ms | 35, 171 | 8.7, 9.8, 12 | 16 / 38 / 9 / 11 / 27 | 19 / 32 / 0 / 17 / 32 | Round trips of 5.7 ms | Its host withheld 35% | 141 |
| The same, beside a reader | 109,000 | 6.7 ms | 62, 580 | 6.4, 10.5, 12 | 15 / 35 / 8 / 16 / 26 | 16 / 29 / 0 / 25 / 30 | Round trips of 6.9 ms | Its host withheld 53% | 0 |
| Skewed procedures, 120,000, with triggers | 109,000 | 6.7 ms | 62, 1,352 | 12.0, 20.7, 34 | 15 / 35 / 8 / 13 / 30 | 15 / 25 / 0 / 23 / 36 | Round trips of 5.8 ms, and the triggers | Its host withheld 65% | 102 |
| With `speculate.sql`, first run, with triggers | 107,000 | 6.7 ms | 1,239, 3,703 | 22.3, 27.1, 40 | 15 / 33 / 7 / 17 / 28 | 16 / 27 / 0 / 24 / 33 | The backlogs of slow coordinators | Its host withheld 52% | 259 |
| **Skewed on default tables,** closed loop of 1,200 | **5,000** | 13,000 | 10, 22,675 | 8.9, 10.1, 12 | 5 / 16 / 5 / 14 / 61 | 5 / 14 / 0 / 18 / 63 | The hottest listing's lock (inferred) | Waiting for others | 8 |

The triggers ran one after another. Cells are the statement's duration, and the thousands of transactions in the worst seconds.

| Trigger | Procedures | With `speculate.sql` |
|---|---|---|
| The hottest seller is locked for 3 s; a price change | No dip | No dip |
| A coordinator is paused for 3 s | Only its own clients wait | The same |
| The hottest listing's shard moves | 4.5 s; no dip | 3.5 s; no dip |
| `ADD COLUMN` on `orders` | 2.0 s; 76, **17** | 1.6 s; 53, 73 |
| `ADD COLUMN` on `inventory` | 1.5 s; 96, 79 | 2.4 s; 74, **15** |
| `GRANT` | 0.3 s; within the former dip | 0.9 s; no dip |
| The hottest listing's worker is killed | Not run | No dip |

The statements went through a coordinator that was overloaded by its host. The progress lines have a resolution of 1 s, so the pauses of 0.5 to 1.2 s are estimates from the missing transactions.
The only reason that `exclusive_increments_total` reported was `interactive`, which the runs on default tables cause. A sell-out was not run.

## Readers, roles and slots

These rows are from a second cluster, with the uniform mix in a closed loop. In the first, 30,000 logins spread the generators' starts over 30 s, so its runs did not overlap.
Their sums were 243,000 to 281,000 for a role, 237,000 beside a reader, 252,000 and 263,000 with a slot too, and 240,000 for the former build's superuser.

| Build and load, in the order of the runs | Thousands/s | Request, ms: median, p99 | Seconds until half, 90%, last | Workers, % | Coordinators | Round trip, ms | Last one's host, % | Unknown |
|---|---|---|---|---|---|---|---|---|
| Role | 204 | 31, 155 | 11.3, 13.5, 18 | 16 / 40 / 8 / 10 / 25 | 21 / 35 / 0 / 10 / 33 | 4.1 | 23 | 0 |
| Role and reader | 213 | 30, 129 | 10.9, 13.7, 18 | 18 / 41 / 8 / 8 / 25 | 22 / 36 / 0 / 7 / 34 | 3.5 | 24 | 295 |
| Superuser | 205 | 30, 162 | 8.8, 11.7, 18 | 18 / 41 / 8 / 8 / 25 | 21 / 35 / 0 / 8 / 35 | 3.7 | 26 | 80 |
| **Role, reader and slot** | **195** | 32, 204 | 10.3, 14.8, 18 | 18 / 38 / 8 / 12 / 24 | 20 / 34 / 0 / 11 / 34 | 3.9 | 32 | 155 |
| Role again | 188 | 31, 221 | 8.2, 10.6, 18 | 17 / 40 / 8 / 10 / 25 | 20 / 34 / 0 / 11 / 36 | 4.2 | 49 | 0 |
| Former build, superuser | 190 | 23, 247 | 9.8, 11.6, 18 | 17 / 39 / 8 / 13 / 24 | 19 / 33 / 0 / 14 / 33 | 4.7 | 49 | 268 |
| Former build, role | 126 | 39, 295 | 12.1, 17.5, 18 | 16 / 40 / 8 / 11 / 26 | 17 / 29 / 0 / 14 / 40 | 4.2 | 51 | 0 |
| Former build, role, reader and slot | At most 47 | 83, 1,770 | The generators did not overlap | | | | | 36 |

- The limit is 3.4 million/s, so the mix is 17 times from it. Machines spend twice as long sending as computing, and 8,400 connections at these round trips leave a quarter of the workers idle.
- The quorum's round costs latency: the median request takes 30 ms, against the former superuser's 23.
- A `REPEATABLE READ` lookup took 17.1 ms beside a `READ COMMITTED` one of 12.5, or 1.37 times. In the first cluster it was 1.55 times. The former build took 294 ms.
- The slot's reader did not keep up in either build. One loop reads it.
- Inserts with a `bigserial` key ran at 124,000 and 151,000/s, and with a given key at 122,000 and 160,000, alternately. In the first cluster they ran at about 0.88 of one run with given keys,
  and a second such run ended with client errors on seven coordinators, whose text was not kept.

## Variants

At 50,000 offered, the median generator's median request took 36 ms by default, 28 when rounds asked all members, 80 with a dedicated thread, 29 with rounds per process, and 20 with half the interval.
These runs lasted 6 s, did not start together, and had coordinators that were seconds behind, so they decide nothing. Half the interval is the one to repeat. The default stays, as measured on one machine.
