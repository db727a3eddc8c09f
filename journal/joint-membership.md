# Joint memberships

A move within a zone had four members for up to 30 s, two of them in that zone, so [its outage stopped the shard](bugs/zone-outage-during-move.md).
Every configuration of a move must survive what the placements before and after it survive. The options were compared by reasoning.

| Option | Assessment |
|---|---|
| Remove the source first | Two members need both, so the loss of either other zone stops the shard |
| Keep the target a learner until the cutover | Shortens the exposure to a few round trips, but a drain makes hundreds of moves at once |
| Accept the two replicas that stay as a quorum of four | Right for one replacement. A move of two replicas passes through four, five and four members, and that half does not intersect a majority of five |
| A takeover with two of four votes | Intersects every commit, but the successor still needs three members to commit anything |
| Joint consensus, as in Raft | Chosen. Any number of replicas changes in two entries |

The placement names the leaving replicas, because the primary used to learn of them only at the end. With an even number of replicas, a majority of the union
is no larger than one of either placement, so those moves still change one member at a time. So does a shard whose members are not its old replicas, as after a forced takeover.

A forced takeover removes the abandoned members from both halves. A majority of their union would not intersect every joint quorum with seven replicas.
