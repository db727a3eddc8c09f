# A subscription applied an update that a trigger had skipped

**Found by:** a case modeled on bug reports of other databases. No release had it.

**Symptom:** A `BEFORE` trigger returned NULL, and the subscription deleted the row and inserted the new one. A skipped deletion stopped it.

**Cause:** A row that `RETURNING` omits counted as missing. That also stood for a changed `GENERATED ALWAYS` identity, which only a replacement of the row could apply.

**Fix:** With replica triggers, a query finds the row first. `UPDATE` assigns identities directly, with a comment that stands for `OVERRIDING SYSTEM VALUE`.
The comment has an effect only for a superuser with `session_replication_role = replica`, because any role with `UPDATE` could otherwise overwrite an identity.

**Cost:** One more statement for each update or deletion of such a table.

**Tests:** `test_trigger_skips_changes`, `test_update_of_identity_column`, `test_overriding_comment_needs_replica_role`.
