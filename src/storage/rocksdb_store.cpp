#include "storage/rocksdb_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/concurrent_task_limiter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <filesystem>
#include <map>
#include <mutex>
#include <stdexcept>

#include "common/corruption_error.h"
#include "runtime/blocking_thread_pool.h"
#include "runtime/monotonic_clock.h"
#include "runtime/posix_file_system.h"
#include "storage/compaction_inputs.h"
#include "storage/compaction_limits.h"
#include "storage/compaction_pacer.h"
#include "storage/engine_context.h"
#include "storage/garbage_compactor.h"
#include "storage/key_format.h"
#include "storage/manifest_digest.h"
#include "storage/nonblocking_file_system.h"
#include "storage/rocksdb_status.h"
#include "storage/shard_partitioner.h"
#include "storage/table_file_encoder.h"
#include "storage/table_file_sample.h"
#include "storage/version_filter.h"
#include "storage/write_failure_file_system.h"
#include "storage/writer_tag.h"

#include "common/metrics.h"

namespace tessera {
namespace {

// A non-blocking cursor becomes incomplete after skipping this many deleted entries in one move.
constexpr uint64_t kMaxSkippedEntryCount = 256;
// The part of the block cache from which data blocks cannot evict index and filter blocks.
constexpr double kIndexCacheRatio = 0.9;
// The approximate CPU time of a seek for each level 0 file. A point lookup reads only its filter.
constexpr Duration kPointSeekCost = 3us;
constexpr Duration kRangeSeekCost = 12us;
// A compaction processes this many entries between two calls of the pacer.
constexpr uint64_t kPacingEntryCount = 128;
// A batch's deleted ranges are compacted at once if they have this size, and are at least
// 1 / kMaxReclaimAmplification of what lies between the first and the last one.
constexpr uint64_t kMinReclaimedSize = uint64_t{32} << 20;
constexpr uint64_t kMaxReclaimAmplification = 4;
constexpr uint64_t kExpectedCompressionRatio = 2;
// After a canceled compaction, the automatic ones wait at most this long for a later horizon.
constexpr Duration kMaxCompactionPause = 30s;
// While compactions lack space, writers wait for them only at this many level 0 files. Otherwise
// the deletions that would let a compaction succeed would wait for that compaction.
constexpr int kMaxUncompactedFileCount = 512;

// Writes RocksDB's messages to the node's log. RocksDB's own log file fails an assertion when the
// disk is full.
class NodeLogger final : public rocksdb::Logger {
 public:
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    const bool is_error = level == rocksdb::ERROR_LEVEL || level == rocksdb::FATAL_LEVEL;
    const spdlog::level::level_enum node_level =
        is_error ? spdlog::level::err : spdlog::level::debug;
    if (!spdlog::should_log(node_level)) return;
    std::array<char, 4096> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::log(node_level, "RocksDB: {}", text.data());
  }
  void Logv(const char* format, va_list arguments) override {
    Logv(rocksdb::INFO_LEVEL, format, arguments);
  }
};

// Makes the bloom filters hold rows instead of versions.
class RowPrefixExtractor final : public rocksdb::SliceTransform {
 public:
  [[nodiscard]] const char* Name() const override { return "TesseraRowPrefix1"; }
  [[nodiscard]] rocksdb::Slice Transform(const rocksdb::Slice& key) const override {
    return remove_timestamp(key.ToStringView());
  }
  [[nodiscard]] bool InDomain(const rocksdb::Slice& key) const override {
    return is_version_key(key.ToStringView());
  }
};

rocksdb::Options make_database_options(const RocksDbOptions& store_options,
                                       std::shared_ptr<rocksdb::Cache> block_cache) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = std::move(block_cache);
  // NonBlockingReadScope relies on these two.
  table_options.format_version = kTableFormatVersion;
  table_options.checksum = rocksdb::kXXH3;
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table_options.whole_key_filtering = false;
  // Partitioned indexes and filters in the block cache keep memory independent of the data size.
  table_options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  // Delta encoding shrinks the index to a third (journal/cold-reads.md).
  table_options.index_block_restart_interval = 16;
  table_options.partition_filters = true;
  table_options.cache_index_and_filter_blocks = true;
  table_options.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.prefix_extractor = std::make_shared<RowPrefixExtractor>();
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  // A few batches, however small, cause a rewrite of the base level, so it must not be large.
  options.max_bytes_for_level_base =
      std::max<uint64_t>(store_options.write_buffer_budget / 2, 16 << 20);
  options.max_background_compactions = store_options.background_thread_count;
  options.max_background_flushes = 1;
  options.bytes_per_sync = 1 << 20;
  options.avoid_unnecessary_blocking_io = true;
  // The memtable and the WAL stay empty, so RocksDB's write stalls never apply.
  options.write_buffer_size = 64 << 10;
  // A compaction of a level other than 0 takes about 12 files.
  options.max_compaction_bytes =
      std::clamp<uint64_t>(3 * store_options.write_buffer_budget,
                           12 * options.target_file_size_base, kMaxCompactionBytes);
  options.table_properties_collector_factories = {create_table_file_sampler()};
  options.allow_fallocate = false;
  options.max_file_opening_threads = store_options.background_thread_count;
  options.max_manifest_file_size = 64 << 20;
  options.info_log = std::make_shared<NodeLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// Corruption discards the worker's data, so RocksDB must confirm it. VerifyChecksum omits the
// filter's partitions, which Open reads if it has a block cache.
[[noreturn]] void throw_checksum_error(const std::string& path) {
  rocksdb::SstFileReader reader(make_database_options({}, rocksdb::NewLRUCache(size_t{1} << 20)));
  check_status(reader.Open(path), "read from RocksDB");
  check_status(reader.VerifyChecksum(), "read from RocksDB");
  throw std::runtime_error(fmt::format("a block of \"{}\" had a wrong checksum once", path));
}

class RocksDbCursor final : public KeyValueCursor {
 public:
  RocksDbCursor(rocksdb::DB& database, std::string_view session_id, CompactionPacer& pacer,
                const CursorOptions& options, const TableFileList& omitted_files = {})
      : pacer_(options.writer_id ? &pacer : nullptr),
        may_block_(options.may_block),
        is_point_lookup_(options.is_point_lookup),
        end_key_(options.end_key),
        upper_bound_(end_key_) {
    rocksdb::ReadOptions read_options;
    read_options.total_order_seek = !options.is_point_lookup;
    read_options.prefix_same_as_start = options.is_point_lookup;
    // Long scans must not evict the working set.
    read_options.fill_cache = options.is_point_lookup || !may_block_;
    read_options.max_skippable_internal_keys = may_block_ ? 0 : kMaxSkippedEntryCount;
    if (is_point_lookup_ || !end_key_.empty()) read_options.iterate_upper_bound = &upper_bound_;
    if (options.writer_id) {
      read_options.table_filter = [tag = make_writer_tag(session_id, *options.writer_id)](
                                      const rocksdb::TableProperties& properties) {
        return !is_from_other_writer(properties, tag);
      };
    } else if (!omitted_files.empty()) {
      read_options.table_filter = [omitted_files](const rocksdb::TableProperties& properties) {
        return std::ranges::none_of(omitted_files,
                                    [&](const auto& file) { return file.get() == &properties; });
      };
    }
    iterator_.reset(database.NewIterator(read_options));
  }

  void seek_key(std::string_view key) override {
    const NonBlockingReadScope scope(!may_block_);
    if (is_point_lookup_) {
      // Without a bound, a seek for a missing row visits every range tombstone up to the next
      // entry, and a dropped table leaves one for each shard.
      end_key_ = get_prefix_end(remove_timestamp(key));
      upper_bound_ = end_key_;
    }
    if (pacer_ != nullptr) pacer_->record_reads(is_point_lookup_ ? kPointSeekCost : kRangeSeekCost);
    iterator_->Seek(key);
    load_entry(scope);
  }
  void seek_backward(std::string_view key) override {
    const NonBlockingReadScope scope(!may_block_);
    iterator_->SeekForPrev(key);
    load_entry(scope);
  }
  void set_end_key(std::string_view end_key) override {
    end_key_ = end_key;
    upper_bound_ = end_key_;
  }
  void move_next() override {
    const NonBlockingReadScope scope(!may_block_);
    iterator_->Next();
    load_entry(scope);
  }
  [[nodiscard]] bool is_valid() const override { return is_valid_; }
  [[nodiscard]] bool is_incomplete() const override { return is_incomplete_; }
  ReadProgress poll_reads() override {
    if (pending_reads_.empty()) return ReadProgress::kNotStarted;
    return std::ranges::all_of(pending_reads_, &PendingRead::is_finished) ? ReadProgress::kFinished
                                                                          : ReadProgress::kRunning;
  }
  [[nodiscard]] std::string_view get_key() const override { return key_; }
  [[nodiscard]] std::string_view get_value() const override {
    return iterator_->value().ToStringView();
  }

 private:
  void load_entry(const NonBlockingReadScope& scope) {
    const std::string* corrupt_path = scope.find_corrupt_file();
    if (corrupt_path != nullptr && may_block_) throw_checksum_error(*corrupt_path);
    is_incomplete_ = scope.has_refused_read() || corrupt_path != nullptr;
    is_valid_ = !is_incomplete_ && iterator_->Valid();
    if (is_incomplete_) {
      pending_reads_ = scope.get_pending_reads();
      return;
    }
    if (is_valid_) {
      key_ = iterator_->key().ToStringView();
      return;
    }
    const rocksdb::Status status = iterator_->status();
    is_incomplete_ = !may_block_ && status.IsIncomplete();
    if (!is_incomplete_) check_status(status, "read from RocksDB");
  }

  // Null unless the cursor reads for an event loop.
  CompactionPacer* pacer_;
  const bool may_block_;
  const bool is_point_lookup_;
  std::string end_key_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  std::string_view key_;
  // `iterator_` keeps their files open.
  PendingReads pending_reads_;
  bool is_valid_ = false;
  bool is_incomplete_ = false;
};

// Removes garbage, and paces its compaction.
class GarbageFilter final : public rocksdb::CompactionFilter {
 public:
  GarbageFilter(Timestamp horizon, KeyValueStore& store, CompactionPacer& pacer,
                CursorFactory open_other_files)
      : horizon_(horizon), store_(store), pacer_(pacer) {
    // The horizon is 0 for compactions that start before the store can be read.
    if (horizon != 0) filter_.emplace(horizon, std::move(open_other_files));
  }

  [[nodiscard]] const char* Name() const override { return "TesseraGarbageFilter"; }
  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& value,
              std::string* /*new_value*/, bool* /*is_value_changed*/) const override {
    if (++entry_count_ % kPacingEntryCount == 0) pacer_.pause_if_due();
    try {
      if (!filter_) return false;
      if (filter_->is_garbage(key.ToStringView(), value.ToStringView())) return true;
      if (!is_removing_shadowed_versions_) return false;
      if (!cursor_) cursor_ = store_.open_cursor({.is_point_lookup = true});
      return is_version_shadowed(*cursor_, key.ToStringView(), horizon_);
    } catch (const std::exception& error) {
      // RocksDB is not exception-safe, and keeping an entry is always correct.
      spdlog::error("garbage collection kept a tombstone: {}", error.what());
      return false;
    }
  }

 private:
  const Timestamp horizon_;
  KeyValueStore& store_;
  CompactionPacer& pacer_;
  const bool is_removing_shadowed_versions_ = GarbageCompactor::is_removing_shadowed_versions();
  mutable std::unique_ptr<KeyValueCursor> cursor_;
  mutable std::optional<VersionFilter> filter_;
  mutable uint64_t entry_count_ = 0;
};

// Every batch is written as table files, which are ingested together.
class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(const std::string& directory, const RocksDbOptions& store_options)
      : staging_directory_(std::filesystem::path(directory) / "staging"),
        write_buffer_budget_(store_options.write_buffer_budget),
        row_cache_budget_(store_options.row_cache_budget),
        block_cache_budget_(store_options.block_cache_budget),
        pacer_(store_options.writer_count),
        block_cache_(rocksdb::NewLRUCache(block_cache_budget_, /*num_shard_bits=*/-1,
                                          /*strict_capacity_limit=*/false, kIndexCacheRatio)),
        environment_(rocksdb::NewCompositeEnv(
            report_write_failures(create_nonblocking_file_system(store_options.io_failure_handler),
                                  store_options.io_failure_handler))),
        options_(make_database_options(store_options, block_cache_)) {
    options_.env = environment_.get();
    options_.level0_file_num_compaction_trigger = pacer_.get_level0_trigger();
    options_.compaction_thread_limiter.reset(rocksdb::NewConcurrentTaskLimiter("compactions", 1));
    options_.compaction_filter_factory = std::make_shared<FilterFactory>(*this);
    options_.sst_partitioner_factory =
        create_shard_partitioner([this](std::string_view start_key, std::string_view end_key) {
          uint64_t size = 0;
          // A compaction can start before database_ is set.
          if (is_open_) {
            const rocksdb::Range range(start_key, end_key);
            database_->GetApproximateSizes(&range, 1, &size).PermitUncheckedError();
          }
          return size;
        });
    options_.listeners.push_back(std::make_shared<Listener>(*this, store_options));
    create_private_directory(directory);
    const std::string operation = fmt::format("open RocksDB in \"{}\"", directory);
    {
      rocksdb::FileLock* lock = nullptr;
      check_status(environment_->LockFile(directory + "/LOCK", &lock), operation);
      const absl::Cleanup unlock = [&] { environment_->UnlockFile(lock).PermitUncheckedError(); };
      recover_manifest(directory);
    }
    rocksdb::DB* database = nullptr;
    check_status(rocksdb::DB::Open(options_, directory, &database), operation);
    database_.reset(database);
    is_open_ = true;
    check_status(database_->GetDbSessionId(session_id_), "read RocksDB's session id");
    // The directory lock is held now, so these files belong to a process that has ended.
    std::filesystem::remove_all(staging_directory_);
    std::filesystem::create_directory(staging_directory_);
    // The files that a load has left must not stop the writers after a restart.
    update_overload(*database_, /*has_bulk_files=*/true);
    compactor_.emplace(*database_, *this, horizon_);
  }

  // Compaction filters read through database_.
  ~RocksDbStore() override {
    compactor_->request_stop();
    rocksdb::CancelAllBackgroundWork(database_.get(), /*wait=*/true);
  }

  std::unique_ptr<KeyValueCursor> open_cursor(const CursorOptions& options) override {
    return std::make_unique<RocksDbCursor>(*database_, session_id_, pacer_, options);
  }
  std::unique_ptr<KeyValueBatch> create_batch(size_t writer_id) override {
    rocksdb::Options options = options_;
    options.table_properties_collector_factories.push_back(
        create_writer_tagger(make_writer_tag(session_id_, writer_id)));
    return std::make_unique<Batch>(*this, std::move(options));
  }
  std::unique_ptr<TableFileEncoder> create_file_encoder() override {
    return create_table_file_encoder(options_);
  }
  void raise_garbage_collection_horizon(Timestamp horizon) override {
    raise_atomic(horizon_, horizon);
  }
  uint64_t estimate_size(std::string_view start_key, std::string_view end_key) override {
    const rocksdb::Range range(start_key, end_key);
    uint64_t size = 0;
    check_status(database_->GetApproximateSizes(&range, 1, &size), "estimate a range's size");
    return size;
  }
  void discard_range(std::string_view start_key, std::string_view end_key) override {
    const rocksdb::Slice start(start_key);
    const rocksdb::Slice end(end_key);
    check_status(rocksdb::DeleteFilesInRange(database_.get(), database_->DefaultColumnFamily(),
                                             &start, &end, /*include_end=*/false),
                 "delete table files");
  }
  void compact_entries() override {
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    check_status(database_->CompactRange(options, nullptr, nullptr), "compact RocksDB");
  }
  std::future<Timestamp> reclaim_space(ReclaimOptions options) override {
    // A client waits for the call, or the disk is full.
    const bool is_urgent = options.min_file_age == 0s;
    if (is_urgent) pacer_.add_waiter();
    std::packaged_task<Timestamp()> task([this, is_urgent, options = std::move(options)] {
      const absl::Cleanup remove_waiter = [&] {
        if (is_urgent) pacer_.remove_waiter();
      };
      const Timestamp awaited_horizon = compactor_->reclaim_space(options);
      resume_compactions(awaited_horizon == kMaxTimestamp ? 0s : kMaxCompactionPause);
      return awaited_horizon;
    });
    std::future<Timestamp> result = task.get_future();
    reclaim_thread_.submit_callback(std::move(task));
    return result;
  }
  [[nodiscard]] uint64_t get_compaction_space() const override {
    return std::min<uint64_t>(stored_size_, level0_size_ + options_.max_compaction_bytes);
  }
  uint64_t measure_transient_size() override {
    std::vector<rocksdb::Env::FileAttributes> files;
    if (!environment_->GetChildrenFileAttributes(database_->GetName(), &files).ok()) return 0;
    uint64_t size = 0;
    for (const auto& file : files) size += file.name.ends_with(".sst") ? file.size_bytes : 0;
    return size - std::min<uint64_t>(size, stored_size_);
  }
  [[nodiscard]] std::chrono::nanoseconds get_read_stall_duration() const override {
    return get_table_read_stall_duration();
  }
  [[nodiscard]] bool is_overloaded() const override {
    return pacer_.is_overloaded() && !is_backpressure_disabled_;
  }
  [[nodiscard]] bool has_compaction_backlog() const override {
    return pacer_.has_backlog() && !is_backpressure_disabled_;
  }
  [[nodiscard]] size_t get_write_buffer_budget() const override { return write_buffer_budget_; }
  [[nodiscard]] size_t get_row_cache_budget() const override { return row_cache_budget_; }
  [[nodiscard]] size_t get_block_cache_budget() const override { return block_cache_budget_; }
  void limit_block_cache(size_t byte_count) override {
    const size_t capacity = std::min(byte_count, block_cache_budget_);
    if (capacity != block_cache_->GetCapacity()) block_cache_->SetCapacity(capacity);
  }

 private:
  class Batch final : public KeyValueBatch {
   public:
    Batch(RocksDbStore& store, rocksdb::Options options)
        : store_(store), options_(std::move(options)) {}

    // Ingestion removes the files, so this only affects an abandoned batch.
    ~Batch() override {
      std::error_code ignored_error;
      for (const std::string& path : paths_) std::filesystem::remove(path, ignored_error);
    }

    void delete_range(std::string_view start_key, std::string_view end_key) override {
      check_status(open_file().DeleteRange(start_key, end_key), "write a table file");
      if (deleted_end_.empty() || start_key < deleted_start_) deleted_start_ = start_key;
      if (end_key > deleted_end_) deleted_end_ = end_key;
      deleted_size_ += store_.estimate_size(start_key, end_key);
    }
    void write_entry(std::string_view key, std::optional<std::string_view> value) override {
      if (!run_last_key_.empty() && key > run_last_key_) finish_file();
      check_status(value ? open_file().Put(key, *value) : open_file().Delete(key),
                   "write a table file");
    }
    // RocksDB ingests each file into the lowest level in which it has no overlap, unless the files
    // overlap each other, as one with range deletions would.
    void announce_run(std::string_view first_key, std::string_view last_key,
                      size_t byte_count) override {
      if (!deleted_end_.empty() ||
          byte_count / kExpectedCompressionRatio < compute_min_run_size(store_.stored_size_)) {
        return;
      }
      const std::string end_key = std::string(last_key) + '\0';
      const auto cursor = store_.open_cursor({.end_key = end_key});
      cursor->seek_key(first_key);
      if (cursor->is_valid()) return;
      finish_file();
      run_last_key_ = last_key;
    }
    void append_encoded_bytes(std::string_view bytes) override {
      if (!encoded_file_) {
        check_status(store_.environment_->NewWritableFile(add_path(), &encoded_file_, {}),
                     "create a table file");
      }
      const uint64_t offset = encoded_file_->GetFileSize();
      check_status(encoded_file_->Append(bytes), "write a table file");
      // Otherwise the final sync would delay those of the log.
      check_status(encoded_file_->RangeSync(offset, bytes.size()), "write a table file");
    }
    void pause_if_due(double min_share) override { throttle_.pause_if_due(min_share); }
    void mark_bulk_write() override {
      is_bulk_write_ = true;
      store_.pacer_.record_bulk_write(read_monotonic_clock());
      store_.update_overload(*store_.database_);
    }
    void commit_batch() override {
      finish_file();
      rocksdb::IngestExternalFileOptions options;
      if (encoded_file_) {
        check_status(encoded_file_->Sync(), "write a table file");
        check_status(encoded_file_->Close(), "write a table file");
        options.verify_checksums_before_ingest = true;
      }
      options.move_files = true;
      options.write_global_seqno = false;
      check_status(store_.database_->IngestExternalFile(paths_, options), "ingest a table file");
      store_.update_overload(*store_.database_, /*has_bulk_files=*/is_bulk_write_);
      if (deleted_size_ >= kMinReclaimedSize &&
          deleted_size_ * kMaxReclaimAmplification >=
              store_.estimate_size(deleted_start_, deleted_end_)) {
        store_.reclaim_range(deleted_start_, deleted_end_);
      }
    }

   private:
    const std::string& add_path() {
      return paths_.emplace_back(store_.staging_directory_ /
                                 fmt::format("{}.sst", store_.file_count_++));
    }
    rocksdb::SstFileWriter& open_file() {
      if (writer_) return *writer_;
      writer_.emplace(rocksdb::EnvOptions(options_), options_, /*column_family=*/nullptr,
                      /*invalidate_page_cache=*/false);
      check_status(writer_->Open(add_path()), "create a table file");
      return *writer_;
    }
    void finish_file() {
      if (writer_) check_status(writer_->Finish(), "write a table file");
      writer_.reset();
      run_last_key_.clear();
    }

    RocksDbStore& store_;
    const rocksdb::Options options_;
    std::vector<std::string> paths_;
    std::optional<rocksdb::SstFileWriter> writer_;
    std::unique_ptr<rocksdb::WritableFile> encoded_file_;
    // Not empty while the current file is that of a run.
    std::string run_last_key_;
    bool is_bulk_write_ = false;
    ThreadThrottle throttle_;
    std::string deleted_start_;
    std::string deleted_end_;
    uint64_t deleted_size_ = 0;
  };

  class FilterFactory final : public rocksdb::CompactionFilterFactory {
   public:
    explicit FilterFactory(RocksDbStore& store) : store_(store) {}

    [[nodiscard]] const char* Name() const override { return "TesseraGarbageFilterFactory"; }
    std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
        const rocksdb::CompactionFilter::Context& /*context*/) override {
      const auto open_other_files =
          [&store = store_,
           inputs = std::exchange(compaction_input_files, {})](const CursorOptions& options) {
            return std::make_unique<RocksDbCursor>(*store.database_, store.session_id_,
                                                   store.pacer_, options, inputs);
          };
      return std::make_unique<GarbageFilter>(store_.horizon_, store_, store_.pacer_,
                                             open_other_files);
    }

   private:
    RocksDbStore& store_;
  };

  class Listener final : public rocksdb::EventListener {
   public:
    Listener(RocksDbStore& store, const RocksDbOptions& options)
        : store_(store), options_(options) {}

    // Runs on the thread of the compaction.
    void OnCompactionBegin(rocksdb::DB* /*database*/,
                           const rocksdb::CompactionJobInfo& info) override {
      compaction_input_files.clear();
      for (const auto& [path, properties] : info.table_properties)
        compaction_input_files.push_back(properties);
      set_current_thread_priority(ThreadPriority::kBackground);
    }
    void OnCompactionCompleted(rocksdb::DB* database,
                               const rocksdb::CompactionJobInfo& info) override {
      compaction_input_files.clear();
      get_counter("store_compacted_bytes_total", "Bytes that compactions have written.")
          .Increment(static_cast<double>(info.stats.total_output_bytes));
      store_.update_overload(*database);
    }
    // RocksDB stops compacting after an error, so the store must not stay in use.
    void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/,
                           rocksdb::Status* status) override {
      if (is_compaction_cancellation(*status)) {
        *status = rocksdb::Status::OK();
        store_.pause_compactions();
        return;
      }
      const auto& handler =
          status->IsCorruption() ? options_.corruption_handler : options_.io_failure_handler;
      handler("could not compact RocksDB: " + status->ToString());
    }

   private:
    RocksDbStore& store_;
    const RocksDbOptions options_;
  };

  // RocksDB does not count a range tombstone toward a level's size, so by itself it would keep the
  // deleted entries until other writes push the tombstone down.
  void reclaim_range(const std::string& start_key, const std::string& end_key) {
    reclaim_thread_.submit_callback([this, start_key, end_key] {
      compactor_->compact_range({start_key, end_key}, rocksdb::BottommostLevelCompaction::kSkip);
    });
  }

  // Keeps RocksDB from repeating a canceled compaction at once, which would fill the disk again
  // and keep its inputs from GarbageCompactor. Manual compactions ignore the limiter.
  void pause_compactions() {
    const std::lock_guard lock(overload_mutex_);
    is_backpressure_disabled_ = level0_file_count_ < kMaxUncompactedFileCount;
    if (!pause_time_) pause_time_ = read_monotonic_clock();
    options_.compaction_thread_limiter->SetMaxOutstandingTask(0);
  }

  // Ends a pause that has lasted for `min_pause`.
  void resume_compactions(Duration min_pause) {
    {
      const std::lock_guard lock(overload_mutex_);
      if (pause_time_ && read_monotonic_clock() - *pause_time_ >= min_pause) pause_time_.reset();
    }
    update_overload(*database_);
  }

  // Properties take RocksDB's mutex, so event loops read only the cached result.
  // If `has_bulk_files` is set, the files that level 0 has gained are from bulk writes.
  void update_overload(rocksdb::DB& database, bool has_bulk_files = false) {
    const std::lock_guard lock(overload_mutex_);
    std::map<std::string, std::string> statistics;
    database.GetMapProperty(rocksdb::DB::Properties::kCFStats, &statistics);
    // An empty level can be missing. RocksDB's listeners call this function, and must not throw.
    const auto get_statistic = [&](const char* name) {
      double value = 0;
      return absl::SimpleAtod(statistics[name], &value) ? value : 0;
    };
    const auto level0_file_count = static_cast<int>(get_statistic("compaction.L0.NumFiles"));
    level0_size_ = static_cast<uint64_t>(get_statistic("compaction.L0.SizeBytes"));
    uint64_t compaction_byte_count = 0;
    database.GetIntProperty(rocksdb::DB::Properties::kEstimatePendingCompactionBytes,
                            &compaction_byte_count);
    uint64_t stored_size = 0;
    database.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &stored_size);
    stored_size_ = stored_size;
    get_gauge("store_level0_files", "Table files in RocksDB's level 0.").Set(level0_file_count);
    get_gauge("store_pending_compaction_bytes", "Bytes that compactions have yet to rewrite.")
        .Set(static_cast<double>(compaction_byte_count));
    if (has_bulk_files) pacer_.add_bulk_files(std::max(0, level0_file_count - level0_file_count_));
    pacer_.update_debt(level0_file_count, compaction_byte_count);
    if (level0_file_count < level0_file_count_ || level0_file_count >= kMaxUncompactedFileCount) {
      is_backpressure_disabled_ = false;
    }
    level0_file_count_ = level0_file_count;
    if (pause_time_) return;
    // A level that exceeds its size would be rewritten again with the next files of level 0.
    bool has_oversized_level = false;
    for (int level = 1; level + 1 < options_.num_levels; ++level)
      has_oversized_level |= get_statistic(fmt::format("compaction.L{}.Score", level).c_str()) > 1;
    if (!has_oversized_level && pacer_.should_defer_compactions(read_monotonic_clock())) {
      options_.compaction_thread_limiter->SetMaxOutstandingTask(0);
      return;
    }
    // Beside a compaction of level 0, RocksDB would rewrite every four new files of that level.
    options_.compaction_thread_limiter->SetMaxOutstandingTask(
        pacer_.needs_parallel_compactions() ? options_.max_background_compactions : 1);
  }

  const std::filesystem::path staging_directory_;
  const size_t write_buffer_budget_;
  const size_t row_cache_budget_;
  const size_t block_cache_budget_;
  CompactionPacer pacer_;
  const std::shared_ptr<rocksdb::Cache> block_cache_;
  std::string session_id_;
  std::atomic<bool> is_open_ = false;
  std::atomic<Timestamp> horizon_ = 0;
  std::atomic<uint64_t> file_count_ = 0;
  // Keeps an older measurement from overwriting a newer one.
  std::mutex overload_mutex_;
  // Set while automatic compactions are paused. Requires `overload_mutex_`.
  std::optional<TimePoint> pause_time_;
  // Requires `overload_mutex_`.
  int level0_file_count_ = 0;
  // True from a canceled compaction until level 0 shrinks or reaches kMaxUncompactedFileCount.
  std::atomic<bool> is_backpressure_disabled_ = false;
  std::atomic<uint64_t> level0_size_ = 0;
  std::atomic<uint64_t> stored_size_ = 0;
  std::unique_ptr<rocksdb::Env> environment_;
  rocksdb::Options options_;
  std::unique_ptr<rocksdb::DB> database_;
  std::optional<GarbageCompactor> compactor_;
  BlockingThreadPool reclaim_thread_{"reclaim", 1, ThreadPriority::kBackground};
};

}  // namespace

std::unique_ptr<KeyValueStore> open_rocksdb_store(const std::string& directory,
                                                  const RocksDbOptions& options) {
  return std::make_unique<RocksDbStore>(directory, options);
}

}  // namespace tessera
