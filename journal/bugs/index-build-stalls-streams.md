# An index build on an unpublished table delayed streams for minutes

**Found by:** an independent model run that tested change feeds.

**Symptom:** With 2,048 shards, a build of 3 s delayed a row by 136 s.

**Cause:** Keys that the stream omits counted against a batch's limit. A batch that ended within its first timestamp was
read again in pages, from each shard in turn.

**Fix:** Scans seek past omitted relations, and never stop within the first timestamp because of them.

**Cost:** None.

**Tests:** `ChangeStream.UnpublishedRowsNeedNoPages`.
