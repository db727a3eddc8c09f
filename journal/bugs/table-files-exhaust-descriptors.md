# A worker's table files could use up its descriptors

**Found by:** a design review, by reading.

**Symptom:** With more table files than half its limit of open files, a store could neither write nor be opened again.

**Cause:** RocksDB keeps every table file open by default, and each takes two descriptors.

**Fix:** Table files keep at most half of the limit. A further file is opened for each read, on the thread pool. RocksDB's `max_open_files` was rejected:
it opens files within reads, also on event loops, and RocksDB 7.8 can drop the error of such a read and continue without the file.

**Cost:** Reads of those files are slower, until a compaction replaces them. The packaged service allows 262,000 files before that.

**Tests:** `RocksDbStore.HasMoreTableFilesThanDescriptors`.
