# A client that confirmed an LSN plus 1 lost changes

**Found by:** an independent model run that tested change feeds.

**Symptom:** npm's `pg-logical-replication` lost the transaction that followed a confirmed one by 1 ns, which 3% of the
commits did with 5 ms of clock skew. After a start at the slot's own position, confirming `Begin` lost the rest of that
transaction.

**Cause:** An LSN was the position itself, so the next LSN was beyond a possible commit.

**Fix:** Each position has two LSNs (`lsn.h`), and messages carry the lower one. LSNs of release 0.4 are recognized by
their range.

**Cost:** LSNs have other values. Release 0.4 would misread a slot that has advanced.

**Tests:** `test_resumed_begin_confirms_no_row`, 
`ChangeStream.ConfirmingTheNextLsnSkipsNoCommitOfTheNextNanosecond`,
`Lsn.KeepsThePositionOfAnEarlierRelease`.
