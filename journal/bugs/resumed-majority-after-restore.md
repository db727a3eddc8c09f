# Two abandoned workers resumed after a restore of etcd

The fix below, with its open cases, was later replaced by [registration leases](../proof-of-current-replicas.md).

**Found by:** a review of the fix for [replaced processes](replaced-worker-and-uninformed-replica.md).

**Symptom:** Two paused workers were abandoned, and the third committed 20 rows. All other nodes died, etcd was restored from
before the abandonment, and the two resumed. A count gave 0.

**Cause:** They were a majority that knew nothing newer than the restored metadata, so they confirmed the shard. Their
primary also kept running for the new coordinators.

**Fix:** The evidence is their own clocks. An abandonment needs 3 s of silence, so a worker whose heartbeat loop has
skipped 2.5 s reports that until the leader has confirmed some shard. A confirming majority needs one worker that does not.
Meanwhile the worker refuses the membership lease to coordinators that it did not know before the pause, and a status lookup
now needs that lease too. A coordinator that ran during the pause would have learned of the abandonment.
The restored leader can send such workers high map versions, so abandoned data is now also recognized by its incarnation.

That alone cost availability, as an independent model run that reviewed the fix found. Two separate pauses during an outage of the
controllers prevented a later failover, and a host's stall of 3 s with one machine down blocked new coordinators. So a resumed
worker now asks for evidence with each heartbeat, and any of these ends its suspicion:

- A quorum of one of its shards knows no abandonment of it: all replicas, or a majority with one that is not suspect itself.
- A coordinator that registered before the pause knows none.
- The last leader that confirmed its map has led without interruption since then, has noticed no restore, and has published no map that the worker lacks.

The last two can have been paused with the worker, so they are no proof, and count only for a pause of at most 60 s. Pauses
with no evidence between them count as one.

A new epoch for such a shard was rejected: a stall of one host would then stop a degraded cluster that had been serving.
The identity of etcd shows nothing, because a copy of its directory keeps its cluster and member ids.

**Still open:** workers that are abandoned while they run behind a partition, against the assumption that abandoned machines
are off. No fix is possible under REP-6. What the two observe is what they would observe if the third worker, etcd and the
controllers had crashed. They must then keep committing for a coordinator on their side, while the abandonment lets
the third commit alone. After the restore, no running node can tell the two runs apart either, and waiting for
the third worker would break REP-4 after the loss of a machine that also ran the only controller.

**Regression:** an independent model run reproduced the loss with a paused leader, and with one that was deposed and ran as a standby
during the abandonment. Both answered from the state of their last term. A controller now gives evidence only while it holds the
lease, and only for the time in which the leader key had no other writer and lost none of its writes.
`test_survivor_readmits_abandoned_majority` covers both cases.

**Still open:** the abandonment and the death of all informed nodes fit into a pause of 60 s, and a coordinator was paused too and
survives. This rests on reasoning: the test's case `paused_coordinator` passed in its one run.
A paused leader has the same effect if the backup of etcd ends
exactly with its last write. To those nodes, either is a stall with one machine down, after which
tests/integration/failover/test_resumed_workers.py demands service. The first fix had no such evidence, and blocked in those cases.

**Cost:** New coordinators and new primaries wait until a missing replica returns or is abandoned if all of these hold:

- All running workers were paused, and that replica has not answered since they resumed.
- A controller is down or has restarted, and the leader's term has ended.
- The pause exceeded 60 s, or no coordinator has outlived it and the last leader no longer leads.

**Tests:** `test_replaced_majority_loses_commits`, whose case `partition` was an expected failure, and
`test_resumed_majority_serves`. The former used to demand the rows while their only replica was down. It now demands 40001,
and all rows after that replica's return.
`test_replaced_worker_and_uninformed_replica_lose_commits` looks the same to the resumed workers, which give 40001
until the third is back. Its case `pause` demanded an answer and was an expected failure; `pause_durability_only` accepts 40001.
Its case `partition`, in which no worker is paused, still demands an answer without the third.
tests/integration/failover/test_resumed_workers.py has a test for each kind of evidence.
