# Rolling upgrades

**Problem.** Five protocols had exact version numbers, and every release raised one of them, so an upgrade stopped the cluster
and could not be rolled back.

## Design

| Option | Verdict |
|---|---|
| A range per protocol, negotiated per connection | Rejected: a log entry or catalog row outlives its connection, so stored formats need a cluster-wide switch anyway |
| One cluster version, and a range per binary | Chosen. It replaces the numbers of the heartbeat, admin and replication protocols |
| Raise the version in one write | Rejected: a worker replays its log before it registers, and could log a new format before it has saved the map that excludes the old binary. Hence `required_version` first |
| Give empty metadata the newest version | Rejected: the loss of etcd would finalize an upgrade. The version is assigned with the first placement, and recovered from the nodes' maps |

A standby controller reads the metadata only when it takes over, so it now checks the version at its start. The first form of that
check shared the etcd client with the election, which allows one operation at a time, and crashed controllers at their start.

The check for ungated formats is static, because building the previous release would add minutes to CI. It finds a changed
definition, not a missing gate at a particular write. The test against a real previous binary covers that by hand.

## The first version

The feature was written with two cluster versions, of which the second gated stored settings and `set-replicas`. Release 0.9 is the first one that has either,
so that gate served no release, and is deleted.

| How to test with one version | Verdict |
|---|---|
| Keep a gate for a predecessor that never existed | Rejected: dead branches in the product |
| Let `TESSERA_CLUSTER_VERSIONS` exceed the build's range by one version without formats | Chosen. Finalization, rollback and every refusal run on real processes |

Release 0.8 has no version ranges, and would accept a connection of 0.9 and refuse only its heartbeats. So the RPC protocol version rose a last time. With the two binaries, each refused
the other's connections, and 0.8 refused the upgraded logs and metadata.

## Unknown outcomes at a coordinator's stop

A rolling restart under procedures gave 15 unknown outcomes. They were not 08007, and none had committed.

| Change | Unknown in three rolling restarts at 3,000 tps |
|---|---|
| None | 43 |
| The load generator takes 57P01 for a refusal | 36 |
| The coordinator sends 57P01 in response to the next statement, or after 100 to 200 ms | 0 |

The first guess explained little. The coordinator sent its FATAL right behind ReadyForQuery. libpq parses both at once, and
passes an error on an idle connection to the notice handler. The client's next `CALL` then saw only a closed socket.

## Measurements

Development builds on 4 cores of a heavily loaded machine, one run each.

| Run | Slowest transaction |
|---|---|
| Upgrade, rollback and finalizing upgrade between two binaries, without and with cluster version 2, at 3,000 tps; load average 660 | 213 ms |
| The same at a load average of 930 | 3,020 ms; cause not examined |
| The same steps with the final build in both roles; load average 100 | 146 ms |
| The upgrade phase of `production/day` at 500 tps | 44 ms |
