# A move's target without free space kept its partial copy

**Found by:** an independent model run that tested the operator's tools, as a lead.

**Symptom:** A target's disk shrank during a copy. The move rolled back, but 45 s later the worker still had the partial copy and no free space.

**Cause:** The copy continued until the rollback and used up the disk ballast. Its write then waited for space, and the deletion waited for the copy.

**Fix:** A move's target pauses its copy while its disk counts as full.

**Cost:** None known. A worker without table files has no ballast, so a disk that other programs fill completely can still block it.

**Tests:** `SingleReplicaMove.TargetWithAFullDiskStopsItsCopy`.
