# A paused coordinator invalidated a slot that had advanced

**Found by:** an independent model run that tested clients, by reading.

**Symptom:** A slot whose client was keeping up was invalidated for its lag.

**Cause:** `maintain_slots` read the positions, and then the workers' wall clocks. A pause in between counted as lag.

**Fix:** It reads the positions again after the clocks.

**Cost:** One more read of shard 0 per second while a slot exists.

**Tests:** `ChangeStream.PausedCoordinatorInvalidatesNoSlotThatHasAdvanced`.
