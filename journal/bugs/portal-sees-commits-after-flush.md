# Parse and Bind were acknowledged before their snapshots

**Found by:** a review of the fix for [portals](portal-sees-writes-after-bind.md), and an independent model run.

**Symptom:** After Bind and Flush, a portal saw what other sessions committed before its Execute. A REPEATABLE READ
transaction saw commits after the Parse of its first query, which fixes the snapshot in PostgreSQL.

**Cause:** Bind deferred its snapshot past Flush, and Parse took none. A pipeline's group also ignored the snapshot that
its first portal had already.

**Fix:** Both messages defer their snapshots only until their responses can reach the client: at Flush, at Sync, or when
the output buffer is full. A portal with a snapshot starts no group.

**Cost:** One snapshot of all shards at such a Flush. A plain query avoids it if its Execute has arrived with the Flush.

**Tests:** `test_portal_ignores_commits_after_its_flush`, `test_parse_fixes_repeatable_read_snapshot`.
