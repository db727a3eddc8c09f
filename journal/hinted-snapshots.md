# Snapshots at a hint

## Problem

Under the [timestamp quorum](timestamp-quorum.md), a snapshot must reach the bound of a round that starts with it. A round before each read doubles its latency.
So reads start at a **hint**, and are repeated if the bound is higher. This replaced snapshot rounds, [time leases](time-intervals.md), commit announcements and the leading clock.

All figures are from `bench/run sql/snapshot_latency`, with a development build on 3 cores of a host with a load average of 50 to 260, in runs of 2 s.
Only the shares of repeated reads and the multiples of a round trip mean anything.

## The margin

| Margin above the members' wall time | Repeated lookups by key, 1 client | 32 clients | On all shards, 32 clients |
|---|---|---|---|
| Half of the shortest round, as designed | 0.8% | 92% | 97% |
| The mean time from a request to its bound beyond the shortest round, plus two deviations, at most 20 ms | 0.3% | 0.5% | 19% |

The design's 1% came from a model without CPU queues. A bound is whatever any loop has proposed by the time that the members answer, and a queued round is late.
Only the wall time gets the larger margin. On the last bound it would feed back, and keep timestamps ahead for good. So while timestamps are ahead of the wall clocks,
as briefly after a failover, a loaded cluster probably repeats most reads again. That is not measured.

A snapshot used to exceed every worker clock that its session had seen. Those clocks are other sessions' hints, so a loop of `REPEATABLE READ` transactions would propose
hints, and cancel everybody's margin. It now exceeds only the clocks that its own transaction has seen, which loads and DDL need, and the revealed commits.

## Snapshots that must be stable

With 4 ms added to each round trip between nodes, and none to the client's:

| `REPEATABLE READ` lookup | Latency | Of a `READ COMMITTED` one |
|---|---|---|
| At the bound, after the round | 9.5 and 12.0 ms | 1.9 and 2.1 |
| At a hint, which a second round proposes once the margin has passed | 7.6 and 8.3 ms | 1.46 and 1.55 |

Proposing the hint in the first round would give 1.0, but raise the bounds of all concurrent reads above their hints. If the margin exceeds a round, the first form is as fast and
is used. Without added delay, the ratio was 1.2 with one client and 0.8 with 32. Cursors, and statements that lock rows or call session functions, always use the bound.

| Other statements, in the same runs | Round trips | Latency |
|---|---|---|
| Lookup by key, by two keys, or on all shards | 1 | 5.0 to 5.4 ms |
| By a global index | 2: the entry and the row | 10.0 and 10.1 ms |
| Autocommit write | 3 | 15.7 and 15.4 ms |
| The same beside a loop of `REPEATABLE READ` lookups | 3 | 15.5 and 15.5 ms |
| The same with a slot | 3 | 15.6 and 14.9 ms |

## Other decisions

| Decision | Reason |
|---|---|
| A stream waits for its bound before it waits for its responses. | A client keeps the bounds of 256 rounds. After a long scan it would find a later one, and repeat the scan. |
| A hint under `READ COMMITTED` becomes stable only before streamed rows or a suspension. | Otherwise each lookup by a global index would take another round. |
| A snapshot after an early release looks up its predecessors. | Without receipts, their commit timestamps are unknown, and no bound covers them. |
| Feeds and the controller make the highest worker clock stable. | A commit whose coordinator has failed would otherwise stay above the resolved timestamp and the horizon while timestamps are ahead. |
| The controller runs rounds only while a worker's clock is above its stable timestamp. | Rounds make the members sync their ceilings. Reports and lease renewals therefore no longer increment a clock. |
