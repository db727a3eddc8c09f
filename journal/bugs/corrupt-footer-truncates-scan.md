# One flipped bit in a footer truncated a scan

**Found by:** an independent model run that tested power losses and disk errors.

**How it showed:** `count(*)` gave 2,220 of 2,300 rows without an error. A move copied the loss, and an `INSERT` of a
missing key then overwrote the committed row on the intact replicas.

**Cause:** A table file's footer has no checksum. With format version 1 instead of 5, blocks pass their checksums but
fail to decompress, and RocksDB 7.8's merging iterator drops an error that occurs on entering a level's next file. The
cursor made up only for dropped checksum and I/O errors.

**Fix:** Every table file's format version and checksum type are verified when it is opened. RocksDB itself refuses a
wrong magic number or block handle then, and it opens all files at the start. With a valid footer, a block that passes
its checksum can always be decoded, so the cursor's own checks now cover each error that the iterator can drop. The
checksum type matters too: one bit turns XXH3 into none, and compactions would then copy corrupt blocks. The first
version of the fix checked every file, and failed because RocksDB also opens `CURRENT` for random access.

**Cost:** One read of 53 bytes for each opened file.

**Tests:** `test_corrupt_footer_truncates_scan`, `DamagedFiles.WrongVersionOrChecksumTypeInAFooterIsCorruption`.
