# Leases and timestamp ceilings

## Problem

A primary answers reads without a round trip. Its successor must therefore not serve while it still
can, and must not assign a timestamp at or below one that it served. Wall clocks may be wrong by any
amount, and 2,048 shards cannot each renew a lease.

## Leases

One lease per pair of event loops covers all their shards, on monotonic clocks: 1,000 ms at the
grantor and 900 ms at the holder. The controller needs about 1.5 s to declare a worker dead, so
after a crash the lease has already expired and adds nothing to the failover.

A shared lease needs a way to exclude one shard, so responses list revoked shards until the holder
acknowledges them. The first design put that list in heartbeat responses only. That is wrong: an
append response also grants a higher ceiling, which the holder could use for a shard whose successor
had been told the lower one. Every response now carries the list.

## Ceilings

| Option | Outcome |
|---|---|
| Log each served timestamp | A commit per read. Not built. |
| Rely on a bound on clock skew | Contradicts the guarantees. Not built. |
| Votes report the worker's highest ceiling | Rejected on paper: each takeover moves a clock to the ceiling, which moves the ceiling 2 s further, so a series of takeovers runs away from real time. |
| Votes report the old primary's ceiling at the time of the fence | Chosen. The worker-wide value is on disk, and is used only after a restart. |

The ceiling is kept 1 to 2 s ahead. It is a field of every log frame header, so under load it costs
no sync of its own. A failover takes at least 1 s, which leaves the successor's clock at most about
1 s ahead of real time.

A planned transfer would jump the clock by up to 2 s and wait for the lease. A live old primary
therefore releases both in its vote, and reports the highest timestamp that it really served. In
the simulation (network latency up to 0.3 ms, syncs up to 1 ms) a transfer takes less than 30 ms and
leaves the clock within 1 ms of real time.

Raising the ceiling once a second would keep idle disks busy. A loop stops raising it 10 s after the
last lease check. In the simulation an idle worker made no sync in 60 s, and the next read had its
lease within 10 ms, as did a read after a clock jump of one hour.

Every append carries the ceiling, not only the requests that raise it. A replica that has lost its
disk thereby stores a sufficient ceiling before it counts toward a takeover again.
