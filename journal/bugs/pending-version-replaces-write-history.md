# A change feed misplaced large writes relative to their transaction's DDL

**Found by:** reading, and `ChangeStreamFaults.SnapshotAndStreamEqualTheTable`. No release has it.

**Symptom:** A spilled transaction inserted rows, and changed a table or a publication. The feed sent the rows as if they preceded all of that DDL: a
`TRUNCATE` removed them from the consumer's copy, and unpublished writes arrived.

**Cause:** The change index holds a row's write history. A pending version has none, which lost the order in two ways:

- An insertion after DDL became a pending version.
- For a row that was inserted before the DDL and updated after it, the merge wrote the update's index entry, and then replaced it with that of the pending version.

**Fix:** Only insertions before any DDL become pending versions. A merge writes their entries first, and only for keys that it has not merged.

**Tests:** `ChangeStream.SpilledInsertionsFollowTheDdlOfTheirTransaction`, `ChangeStream.SpilledUpdatesOfPendingVersionsFollowTheDdlOfTheirTransaction`.
