# A snapshot had a later commit without an earlier one

**Found by:** an independent model run that checked client histories under faults, and another that tested the
transaction core.

**How it showed:** With one worker's wall clock 500 ms ahead, a query returned a payment without its order, although the
order had been acknowledged before the payment began. A `FOR UPDATE` cursor returned rows inserted after its `DECLARE`.
REPEATABLE READ had the same anomaly as a race.

**Cause:** A snapshot is the highest clock of its workers. READ COMMITTED did not announce it, so a slower worker
committed below it until the statement read there. An announcement alone leaves the race: from the moment at which the
fast clock is read until the slow worker hears of it, a commit above the snapshot can be followed by one below it.

**Fix:** Every snapshot of several shards is announced, and the first round makes the workers delay acknowledgements
until the second one has ended. A coordinator verifies on its monotonic clock that both rounds fitted into the delay,
and otherwise repeats them with a longer one. Rejected on paper: blocking new timestamps or votes between the rounds,
which deadlocks with the rounds' waits for prepared transactions and lets a paused reader stop all writers; and telling
all coordinators of each commit before its acknowledgement, which makes every commit depend on every coordinator.
[Narrower races](snapshot-races-outside-the-delay.md) were fixed later.

**Cost:** A READ COMMITTED statement on several shards, and a pipeline's group of reads, take one more round trip. While
such snapshots or those of REPEATABLE READ are being taken, the commits on their workers are acknowledged later, by up
to about twice the time of both rounds. `PipelineGroup.EightStatementsShareTheirRoundTrips` now allows reads that round
trip. Three responses and one request have a new field.

**Tests:** `test_statement_sees_later_commit_without_earlier`, `test_locking_cursor_sees_later_insert`,
`test_locking_cursor_sees_later_commits_with_clock_skew`, `CommitOrder.*` and the mutation
`commit_is_acknowledged_during_a_snapshot_round`.
