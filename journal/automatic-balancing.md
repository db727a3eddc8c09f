# Automatic balancing and the first placement

A worker with all writes stayed hot until an operator ran a rebalance. The options were compared by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Plan | A periodic `tessera_rebalance()`: it aims at 3% in six dimensions, and copies data to restore the count of primaries | Relieve one worker, with its busiest shards |
| CPU | The process's CPU time: busy polling makes every worker look saturated at a moderate load | The utilization of the busiest loop, which excludes polling and background work |
| Cost when balanced | Polling all shard loads | Heartbeats decide whether to poll |
| Cutover | That of a requested move, which aborts a batch after 30 s | Change only the preferred primary, and let the failback follow |

Requests, not CPU time, are counted per shard, so a worker that is hot from few expensive statements is not cooled.
Hysteresis has three parts: seven samples in a row, a start at 1.5 times the mean with a stop at 1.1, and a target that stays below 90% of the source.

Zones of 14, 13 and 13 workers got 86 to 197 replicas per worker, because the ring is irregular there. A pass now gives followers to emptier candidates of the same
zone. Every worker of six tested shapes is within 5 replicas of its zone's mean. Equal zones keep their placement.
