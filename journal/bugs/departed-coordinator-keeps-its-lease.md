# A departed coordinator kept or regained its membership lease

**Found by:** a review of the [membership lease](resumed-coordinator-runs-statements.md), and then reproduced on a cluster.

**Symptom:** A paused coordinator was removed or replaced, and a migration moved a row under `LOCK TABLE`. The process resumed,
and its open transaction read the row a second time. There were three ways.

| Cause | Fix |
|---|---|
| A successor with the same address was taken to prove the exit, but addresses and host names move between machines | The proof needs the same boot id, network namespace and `--listen` |
| The lockers waited for a majority of each current placement. Two former replicas behind a partition still confirmed the process | A worker counts only for the newest placement that it knows, and a move waits until no majority of the old replicas is unaware of it. During a move, the quorum includes a majority of either outcome |
| Only etcd recorded a departure, so the process was a member again after a restore | Maps carry the tokens of departed processes, and the recovery removes those. One worker suffices for a lease only once its leader has confirmed a shard |

**Cost:** After a reboot or in a new container, a coordinator registers 1.5 s later, and `LOCK TABLE` then waits up to 3 s.
A map that changes a node has up to 2 KiB more.

**Tests:** `test_successor_with_same_address_ignores_lease`, `test_former_replicas_renew_lease` and
`test_restored_etcd_readmits_removed_coordinator` in tests/integration/recovery/test_departed_coordinators.py.
