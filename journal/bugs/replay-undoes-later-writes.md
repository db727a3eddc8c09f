# The replay of a redistribution undid writes from after the abandonment

**Found by:** an independent model run that tested [the repair](lost-rewrite-loses-earlier-rows.md).

**Symptom:** Some shards lost a change of the distribution column. Rows that were deleted after the abandonment returned, and with a volatile conversion, new rows moved to `NAME_unconverted`.

**Cause:** Only the source of a rewrite that shard 0 had lost was refused until the repair. The target accepted writes on the shards that had it, although this replay also writes to those.

**Fix:** After an abandonment, an event loop's first statement on the target of a recorded redistribution checks that all shards have it. Otherwise it gives 40001. Earlier writes needed [a manifest](replay-cannot-identify-rows.md).

**Cost:** That statement needs all shards of the table, and gives 40001 if DDL has locked it for a second.

**Tests:** `AbandonmentRepair.KeepsTheDeletesThatPrecedeTheReplay`.
