# Record types and enum versions were never freed

**Found by:** a review of the documented limits.

**Symptom:** Any role could fill the type table of a coordinator or worker with queries. It is outside the budget, and after
1 GiB, new types give 54000 until a restart.

**Cause:** A `TypeId` is a plain index that is read without a lock, and nothing recorded who uses it.

**Fix:** Planning a query and decoding a fragment collect references to the record types that they intern. The plan or
fragment owns those, and cursors and statement descriptions take their own. After each 16 MiB of growth, the table frees the
types without a reference. A reused slot gives another id, so a holder that was overlooked gets XX000 instead of another type.
A count in `DataType` itself was rejected, because every operator copies that struct. `CREATE VIEW` holds
references only while it binds, since a view stores text and has no record column.

**Still open:** enum versions, and the record types that are bound elsewhere: by other DDL, `COPY FROM`, stored expressions and the
system catalogs. Their ids are copied into descriptors and caches that have no references. A [limit](type-versions-have-no-limit.md) now bounds the versions that ordinary roles create.

**Cost:** One comparison for each access to a record or enum type.

**Tests:** `test_record_types_exhaust_coordinator_memory` and `test_record_types_in_use_are_not_freed`.
`test_record_types_of_dropped_views_remain`, whose case `enum` is an expected failure.
