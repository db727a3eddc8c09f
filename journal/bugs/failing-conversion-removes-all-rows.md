# One failing conversion removed all rows of the lagging shards

**Found by:** reading the repair after an abandonment.

**Symptom:** A type change was lost together with the update that had made a few values convertible. All rows of the lagging shards went to `NAME_unconverted`. If shard 0 had lost it, those of the intact shards did.

**Cause:** The replay is one statement, and its only alternative saved the whole source.

**Fix:** After a failed replay, the repair converts each row by itself, without writing it. It saves those that fail, and replays the others.

**Cost:** One execution for each row of the source. The whole source is still saved if a conversion calls a volatile stored function, whose writes nothing would undo, if it uses the whole row, or if the failing rows' keys exceed 1 MiB.

**Tests:** `PartialReplay.SavesOnlyTheRowsWhoseConversionFails`.
