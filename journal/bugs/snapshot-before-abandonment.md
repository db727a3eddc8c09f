# A snapshot from before an abandonment saw later commits

**Found by:** a reading of the code; see [../lost-members.md](../lost-members.md).

**Symptom:** In the simulation, two workers whose clocks were an hour ahead were abandoned. An open REPEATABLE
READ transaction then saw a later deposit.

**Cause:** Only the abandoned replicas had stored the timestamp ceiling.

**Fix:** Heartbeats report the workers' ceilings and the coordinators' open snapshots. An abandonment stores
the highest, and a forced takeover starts its clock above it.

**Cost:** One field per heartbeat.

**Tests:** `LostMember.SnapshotFromBeforeAnAbandonmentSeesNoLaterCommit`.
