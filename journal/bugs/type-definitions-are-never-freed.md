# Record types, enum versions and fences are never freed

**Found by:** a review of the documented limits.

**Symptom:** Any role can fill the type table of a process, which is outside the budget. After 1
GiB, new types give 54000 until a restart. Each `pg_xact_status` of an invented id in an old block
leaves a fence.

**Cause:** A `TypeId` is a plain index that is read without a lock. A fence is deleted only when a
later decision of its block expires.

**Fix:** None; the bug is open. Three designs were rejected before any code was written. Freeing the
types of a dropped plan is unsafe, because ids are copied to cursors, parameter lists and cached
expressions that outlive it. A quota per role would stop an application with many distinct row
shapes earlier than today. Expiring a fence raises the block's expiry mark, which would also expire
the ids of a live coordinator. The ids need reference counts.

**Cost:** None.

**Tests:** `test_record_types_exhaust_coordinator_memory` and
`test_fences_of_invented_ids_never_expire` in tests/reproductions are expected failures.
