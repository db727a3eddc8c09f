# Commits escaped the acknowledgement delay of a snapshot

**Found by:** reviews of the fixes for [commit order](snapshot-has-later-commit-without-earlier.md), and then reproduced
in the simulation.

**Symptom:** With one fast wall clock, a snapshot had a commit without an earlier one that a client knew of.

| Cause | Fix |
|---|---|
| A client read the commit, or got its status, on a shard outside the snapshot's rounds | The outcome carries the votes' remaining delay to every participant, and into its log. A vote that recovery asks for waits too |
| A shard moved to a worker outside the rounds | A new primary starts with a delay of 5 ms. A snapshot that took longer verifies in a third round that none of its primaries is new |
| A repeated attempt read only clocks, and the one that gave a commit its timestamp was unavailable | Without all clocks, it waits for the transactions that have voted |
| A statement on one shard missed a transaction that voted during its wait for another | It waits for that one too. If it commits above the snapshot, the statement takes another under a delay |

Withholding votes during the delay was rejected on paper: one reader's first round would wait out another's delay, and
then ask for a longer one.

**Cost:** One more round trip for a snapshot that takes over 5 ms. After a delayed commit, statements on each of its shards
wait out the delay. Snapshot rounds of one shard now delay acknowledgements too. Log entries and saved states have a new
optional field. `PipelineGroup.EightStatementsShareTheirRoundTrips` now allows reads that round trip.

**Tests:** `SnapshotOrder.*`, since the [timestamp quorum](../timestamp-quorum.md) has replaced the delay.
