# Keeping an outage local

With one zone down, a worker crashed and restarted with its intact disk. 19% of the shards refused until the zone returned, and the mix
fell to 3% of its rate, because each request to those shards held its connection for 3 s.

## A proof for a restarted worker

A disk cannot prove that it is recent ([proof of current replicas](proof-of-current-replicas.md)). The options were compared by reasoning.

| Option | Assessment |
|---|---|
| Trust the witnesses' frame counts | They lag by up to 50 ms. They can prove a disk outdated, but never current |
| Wait for a witness before each acknowledgement | A round trip more per commit |
| A mapped file in the data directory, with the boot id | An image of the disk includes it |
| A mapped file in `/dev/shm` | Chosen: two stores per frame, and 64 KiB per worker |

A process with the proof is equivalent to its predecessor after a pause, so no other rule changes. Three conditions came from trying to break that:

- The log alone is not enough. An older store beside a current log shows no gap for a shard whose segments were released. So the record has each
  replica's sequence at its last checkpoint.
- A replica that had not caught up before the crash must not become current by it. Its slot stays 0.
- A stale record must not override a later clean stop of the same disk on another machine. The map says which proof the controller has accepted.

The zone reproduction now writes 60 of 60 keys, also after a coordinator's restart. The restarted worker's shards still wait 1 s for the leases that it can have granted.

## Failing at once

Coordinators knew only which workers were alive. The controller also knows which replicas are current, and now marks a shard that has been unserved for 600 ms
without enough of them. Without that delay it would mark a shard whose surviving primary is about to catch up the restarted follower.

## Routines without shard 0

Extending the 1 s lifetime during an outage would revive a replaced body on a coordinator that missed the invalidation. Roles already had a proof: a change is
announced to every loop, or raises a count on every shard. A commit that changes a routine now makes the same announcement, and replaces the roles' revision only if
a loop does not acknowledge it. Replacing it always would have made all routine DDL wait for any open `GRANT`.
