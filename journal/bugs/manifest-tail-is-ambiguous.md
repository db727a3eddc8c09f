# A torn MANIFEST record kept shards down, and a corrupt one went unnoticed

**Found by:** an independent model run that tested power losses and disk errors.

**How it showed:** After a power loss tore an unsynced MANIFEST record, the worker declared its data corrupt, and its
shards waited for its vote. Conversely, a flipped length or type in one of the last records was accepted, and RocksDB
opened an older state. A `CURRENT` file that named no MANIFEST failed every start without a repair.

**Cause:** RocksDB does not record how much of its MANIFEST was synced, so it guesses from the kind of damage whether
the tail is torn.

**Fix:** After each sync of a MANIFEST, and before RocksDB relies on it, its size and checksum are synced to
`digest-MANIFEST-N`. At the start, bytes beyond that size are cut off, and any change before it is corruption, as is a
missing MANIFEST. Without a valid digest, as in data of 0.1 and 0.2, RocksDB decides as before; it writes a new MANIFEST
at each start. Older data needs no migration.

**Cost:** A new file of 16 bytes, and one more sync for each flush and compaction, in the background.

**Tests:** `test_torn_manifest_append_blocks_restart`, `test_corrupt_current_file_is_never_repaired`, and
`DamagedFiles.*` in tests/unit/storage.
