# New workers got no replicas after an abandonment under an earlier leader

**Found by:** an independent model run that recorded histories during faults.

**Symptom:** Two of three workers were abandoned, the controllers restarted, and two workers started under new names.
Their moves never ended, and commits kept going to one disk.

**Cause:** Their registration marked the shards as unconfirmed, and a minority confirmed only with an abandonment of the
same term.

**Fix:** That condition guards against a [restored survivor](restored-abandonment-confirms-survivor.md), so it no longer
applies to processes that have had a confirmed record. No abandonment can have ended without them.

**Cost:** None.

**Tests:** `LostMember.NewWorkersGetReplicasAfterAnAbandonmentUnderAnEarlierLeader`.
