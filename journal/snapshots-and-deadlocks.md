# Snapshots across shards, and deadlock detection

## Snapshots

**Problem.** An acknowledged transaction can still be prepared on a shard, with a commit timestamp
above that worker's clock. A snapshot from the clocks of the shards that a statement reads misses it.

| Option | Extra messages | Waits for | Tried |
|---|---|---|---|
| Also ask the home shards of the prepared transactions for their clocks | A second round, to other workers | Only rows that are read | No |
| Wait until the transactions prepared at the start have ended | None | Any prepared write to the relation on those shards | Built |

The starting design is the first. A scan has to wait for the same transactions anyway, and a
single-shard statement waits only for its own key ranges, so the second is simpler and loses only for
multi-shard point reads and REPEATABLE READ. Its weakness is a transaction whose home shard has no
majority: it would block every snapshot round. After 4 s such a shard is reported as missed instead.

REPEATABLE READ on a missed shard gives 40001 for any access. The starting design refuses only newer
versions, which needs the store to report versions above the snapshot.

## Deadlocks

**Problem.** Find cycles that no worker sees, abort exactly one member, and stay cheap with hundreds
of waiters on one row.

- **Edges go to the holder, not to the predecessor in the queue.** With exclusive locks, every cycle
  through a queue also passes through its holder, so a probe costs the same for any queue length.
- **Probes pass through the holder's coordinator**, which knows where the holder's requests are.
  Telling each worker where its lock holders wait would add a message to every statement.
- **Waiters without row locks send no probes.** In the main job these are nearly all waiters: the
  hot listing is a checkout's first lock.
- **A second lap confirms the cycle.** Without it, a member that timed out during the first lap could
  cost another member an abort. The victim is a function of the cycle, and the abort names one wait,
  so simultaneous probes from several members abort one transaction.
