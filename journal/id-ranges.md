# Ranges of transaction ids

A coordinator reserved a block of 2^28 ids at each start. Once it had exited, nothing knew how much of the block it had used, so a lookup of any id in it
gave `aborted`, also for another cluster's commit. Clusters start in one of 512 blocks, so each restart added a chance of 1 in 512.
All blocks also came from shard 0, so a coordinator that restarted during its outage could not write.

The chances below are computed, not measured.

| Option | Assessment |
|---|---|
| Log the used part at a clean exit | Does nothing for crashes |
| Smaller blocks | Block numbers are in stored maps, expiry marks and abandonment records, and the margin of 1,024 blocks would cover less time |
| A growing range within the block, logged on shard 0 | 1 in 2^19 per start, but a busy coordinator would stop within seconds of an outage of shard 0 |
| The same range, logged on eight shards, of which any one suffices | Chosen |

A range starts with 65,536 ids at one of 2^35 positions, and keeps about as many unused ids as used ones. A smaller one would need allocation to wait, because
the usage is polled every 50 ms. One shard's record proves that an id is this cluster's. Only all eight prove that it is not, so such a lookup gives 40001 during an outage.

Block `b` is granted by shard `b mod 8`. A coordinator names the block that it requests, and moves to the next one if that shard is unavailable or has seen it.
Letting each shard return its next own block would have used blocks eight times as fast, and only 4,096 are below 2^53.
A shard other than 0 grants nothing until it has recorded a range, which proves that it is past the blocks of earlier releases.

**Cost:** eight log entries per extension, about 40 extensions in a coordinator's life, and a lookup asks a shard before the coordinators instead of beside them.
