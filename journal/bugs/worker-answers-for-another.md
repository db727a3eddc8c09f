# A worker answered for the dead one whose address it had taken

**Found by:** an independent model run that read the code of replication.

**Symptom:** By reading: `tessera check` could compare one replica with itself, and one worker could count twice toward the majority that confirms a coordinator's membership.

**Cause:** `ReplicaChecksumRequest` and `MembershipRequest` did not name their receiver.

**Fix:** Both name it, and another worker refuses them.

**Cost:** None.

**Tests:** `ReusedAddress.*`.
