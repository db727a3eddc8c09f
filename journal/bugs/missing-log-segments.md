# A worker without some of its files served as if it had them

**Found by:** an independent model run that tested durability and replication.

**Symptom:** A crashed worker lost its older log segments and started without a message. Its restart proof counted, the shard
served without 100 acknowledged rows, and `pg_xact_status` called them aborted. With one replica, no other fault was needed. Without
RocksDB's `CURRENT` and its empty write-ahead log, a start created a new store and deleted all table files.

**Cause:** Recovery accepted any first and any last segment. A gap showed only if the same shard had a later record.

**Fix:** Each segment starts with the sequence of every shard's last record, and recovery must reach it from the shard's checkpoint. That
also detects a store that is missing or older than the log, and accepts the loss of a segment that a checkpoint covers. Segment numbers must be
consecutive and reach that of the file `newest_segment.NUMBER`. Table files without `CURRENT` are corruption. All of these lead to the usual repair.

A first frame number in the store was rejected: it needs a flush after all loops' checkpoints, and tells nothing about a missing store.

**Cost:** About 3 bytes per shard and one unsynced rename for each segment. The log thread reads one varint of each record. A segment of an
earlier release has no such list, so the check starts with the first segment after an upgrade.

**Tests:** tests/integration/storage/test_missing_files.py, and `SegmentFilesTest.DetectsMissing*` and `RecoversTheLastSequenceOfReleasedRecords`.
