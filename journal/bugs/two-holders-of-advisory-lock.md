# Two clients held one session-level advisory lock (B20)

**Found by:** the list of known bugs.

**Symptom:** After a failover, a move or a partition, another client got the lock while the first one had been told nothing. An idle client learned of it only with its
next statement, and a running statement continued. Until the loss was noticed, `pg_try_advisory_lock` of the same key returned true without asking the shard.

**Cause:** The loss only set a flag that the next statement tested, and nothing ordered the successor's grant after it.

**Fix:** The answer to the lock's watch ends the session at once. For 4 s after a primary has started, or has lost the connection of a holder of that key, its grant
says so. The successor's coordinator then asks every coordinator loop until none has a session with such a lock (`wait_for_former_holders`).
A loop that is cut off cannot answer, but its own receive timeout of 3 s ends the session within those 4 s. Taking a held lock again verifies it.

An independent model run found that a coordinator whose machine was off then delayed all advisory locks of a shard for 4 s after each move. One that has been dead for 4 s is therefore asked only once,
unless the shard has just lost a holder of that key (`UnreachableCoordinator.DoesNotDelayAdvisoryLocksAfterAMove`).

A fixed delay on the new primary would be simpler, but every failover would then stop advisory locks for 4 s. Letting coordinators reclaim their locks would keep the sessions,
but the protection of their writes would then depend on timing.

**Open:** A paused coordinator, which [no system can fix](../undetectable-faults.md#two-holders-of-an-advisory-lock). A coordinator also waits 15 s instead of 3 s for a worker that reports itself as busy,
and the successor does not wait that long. Nor does it wait for a coordinator that has long been cut off from it and from the controllers, but has reached the failed primary.

**Cost:** None outside those 4 s, except for a round trip when a session takes a lock that it holds. Within them, one round to all coordinator loops, or the rest of the 4 s if one does not answer.
After a coordinator's crash, its locks are granted once the controller has marked it as dead. A running statement of the former holder gets 57P01 instead of 40001.

**Tests:** tests/integration/locks/test_lost_advisory_locks.py; `LockScenario.SuccessorWaitsUntilTheSessionOfAnIsolatedHolderHasEnded`, `LockScenario.LostLockIsNotGrantedAgainToItsHolder`.
