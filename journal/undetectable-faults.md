# Faults that cannot be detected, and refusals that must stay

Each of these was once a bug or a stronger promise, and is now an [assumption](../docs/reference/guarantees.md#assumptions) or a refusal. Each argument names a run
that must serve, and that is equal to the faulty run for every process that could decide. The tests are in tests/integration/recovery/test_undetectable_faults.py.

| Fault | The equal run | What a fix would give up | Test |
|---|---|---|---|
| Two disks return to block images, and all witnesses have died | A power failure at the time of the images leaves the same bits on every disk | That a cluster serves after a power failure (REP-19) | `test_block_images_without_witnesses_lose_commits` |
| Two abandoned workers run, cut off with a coordinator | The controllers and the third worker are down. The three processes receive the same messages | Traffic without controllers (REP-6) | `test_isolated_abandoned_workers_confirm_commits` |
| A hypervisor stops the clocks of a primary and a coordinator, which then miss the new map | No pause. Neither process has received a message or seen time pass | Reads without a round trip to a follower | `test_stopped_clocks_extend_lease` |
| A dead worker's shards wait after 16 s without a leader, if a controller has restarted | That worker is the survivor of an abandonment that a restore of etcd has erased | Acknowledged commits, as [in release 0.3](proof-of-current-replicas.md) | The refusal is tested |
| All replicas must return after a reboot of all workers | One of the two that have returned has an older disk, and the third has the only copy of a commit | Acknowledged commits (REP-22) | The refusal is tested |
| An abandonment waits for 20 s | The worker still holds its registration lease | Failover within 16 s of an outage of the controllers | The wait is tested |

The third has a fix in principle: every read asks a majority. That adds a round trip to each point read, and was not built. A coordinator whose clocks kept running
gets the new map within one heartbeat, unless it is cut off from the controllers and from all other workers.

An abandonment of two replicas loses the commits that only they had, and no other process has those bytes. Another cluster's transaction id can get a verdict, because
an id is a 64-bit number that clients keep as such, so two clusters that never communicate can only make a collision [unlikely](id-ranges.md).

## Two holders of an advisory lock

A paused coordinator and a dead one send the same messages: none. The lock of a dead coordinator's session must be released, or its key is blocked forever. So the lock of a
paused one is released too, and its client cannot be told, because its only connection ends at the paused process. `test_advisory_lock_has_two_holders_during_pause` in
tests/integration/locks shows this. Replicating the locks would keep them in a failover or a move, which was not built, but would not change this case. The former holder reads and commits
nothing (LOCK-10), so a value of `nextval` that it fetches under the lock can serve as a fencing token.
