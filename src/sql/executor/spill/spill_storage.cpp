#include "sql/executor/spill/spill_storage.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <atomic>
#include <system_error>
#include <utility>

#include "common/corruption_error.h"
#include "common/sql_error.h"
#include "runtime/descriptor_limit.h"

namespace tessera {

namespace {

constexpr const char* kDirectory = "spill";
// A worker's log shares the disk, and must never find it full because of a query.
constexpr uint64_t kMinFreeByteCount = uint64_t{1} << 30;

std::atomic<size_t> open_file_count = 0;

// Beyond get_spill_descriptor_limit, a file keeps its name, and is opened for each operation.
class DiskSpillFile final : public SpillFile {
 public:
  DiskSpillFile(EventLoop& loop, FileSystem& file_system, std::string path,
                std::shared_ptr<SpillQuota> quota)
      : loop_(loop), file_system_(file_system), path_(std::move(path)), quota_(std::move(quota)) {}
  DiskSpillFile(const DiskSpillFile&) = delete;
  DiskSpillFile& operator=(const DiskSpillFile&) = delete;
  // Closing the file frees its blocks, which can take seconds.
  ~DiskSpillFile() override {
    if (quota_) quota_->used_byte_count -= byte_count_;
    if (file_) {
      --open_file_count;
      loop_.spawn_task(close_file(loop_, std::move(file_)));
    }
    if (has_name_) loop_.spawn_task(remove_file(loop_, file_system_, path_));
  }

  Task<uint64_t> append_data(std::string data) override {
    const uint64_t offset = std::exchange(byte_count_, byte_count_ + data.size());
    if (quota_) charge_quota(data.size());
    co_await access_disk([&] {
      if (file_system_.get_free_byte_count() < kMinFreeByteCount) {
        throw std::system_error(std::make_error_code(std::errc::no_space_on_device),
                                fmt::format("fewer than {} bytes are free", kMinFreeByteCount));
      }
      open_file()->write_at(offset, data);
    });
    co_return offset;
  }

  Task<std::string> read_data(uint64_t offset, size_t byte_count) override {
    std::string data(byte_count, '\0');
    co_await access_disk([&] {
      if (open_file()->read_at(offset, data) == byte_count) return;
      throw std::system_error(std::make_error_code(std::errc::io_error), "the file is too short");
    });
    co_return data;
  }

 private:
  std::shared_ptr<File> open_file() {
    if (file_) return file_;
    std::shared_ptr<File> file = file_system_.open_file(path_);
    has_name_ = true;
    if (open_file_count >= get_spill_descriptor_limit()) return file;
    file_system_.remove_file(path_);
    has_name_ = false;
    ++open_file_count;
    return file_ = file;
  }

  static Task<> remove_file(EventLoop& loop, FileSystem& file_system, std::string path) {
    try {
      co_await loop.run_blocking(BlockingPool::kRead, [&] { file_system.remove_file(path); });
    } catch (const std::system_error& error) {
      spdlog::warn("could not remove a temporary file: {}", error.what());
    }
  }

  static Task<> close_file(EventLoop& loop, std::shared_ptr<File> file) {
    co_await loop.run_blocking(BlockingPool::kRead, [&] { file.reset(); });
  }

  void charge_quota(size_t byte_count) {
    quota_->used_byte_count += byte_count;
    if (quota_->used_byte_count <= quota_->max_byte_count) return;
    throw SqlError(SqlState::kConfigurationLimitExceeded,
                   "temporary file size exceeds temp_file_limit ({}kB)",
                   quota_->max_byte_count >> 10);
  }

  Task<> access_disk(Callback work) {
    try {
      co_await loop_.run_blocking(BlockingPool::kRead, std::move(work));
    } catch (const std::system_error& error) {
      const bool is_full = error.code() == std::errc::no_space_on_device;
      throw SqlError(is_full ? SqlState::kDiskFull : SqlState::kIoError,
                     "could not use a temporary file: {}", error.what());
    } catch (const CorruptionError& error) {
      throw SqlError(SqlState::kIoError, "could not use a temporary file: {}", error.what());
    }
  }

  EventLoop& loop_;
  FileSystem& file_system_;
  const std::string path_;
  const std::shared_ptr<SpillQuota> quota_;
  std::shared_ptr<File> file_;
  bool has_name_ = false;
  uint64_t byte_count_ = 0;
};

class DiskSpillStorage final : public SpillStorage {
 public:
  DiskSpillStorage(Runtime& runtime, size_t loop_index, SharedMemoryPool& memory_pool)
      : loop_(runtime.get_loop(loop_index)),
        file_system_(runtime.get_file_system()),
        memory_pool_(memory_pool),
        name_prefix_(fmt::format("{}-", loop_index)) {
    file_system_.create_directory(kDirectory);
    for (const std::string& name : file_system_.list_directory(kDirectory)) {
      file_system_.remove_file(fmt::format("{}/{}", kDirectory, name));
    }
  }

  std::shared_ptr<SpillFile> create_file(std::shared_ptr<SpillQuota> quota) override {
    return std::make_shared<DiskSpillFile>(
        loop_, file_system_, fmt::format("{}/{}{}", kDirectory, name_prefix_, ++file_count_),
        std::move(quota));
  }

  [[nodiscard]] EventLoop* get_loop() const override { return &loop_; }
  [[nodiscard]] SharedMemoryPool* get_memory_pool() const override { return &memory_pool_; }

 private:
  EventLoop& loop_;
  FileSystem& file_system_;
  SharedMemoryPool& memory_pool_;
  const std::string name_prefix_;
  uint64_t file_count_ = 0;
};

}  // namespace

BlockHash compute_block_hash(std::string_view data) {
  const XXH128_hash_t hash = XXH3_128bits(data.data(), data.size());
  return {hash.low64, hash.high64};
}

Task<std::string> read_block(SpilledBlock block) {
  std::string data = co_await block.file->read_data(block.offset, block.byte_count);
  if (compute_block_hash(data) != block.hash) {
    throw SqlError(SqlState::kDataCorrupted,
                   "wrong checksum of {} bytes at offset {} of a temporary file", block.byte_count,
                   block.offset);
  }
  co_return data;
}

Task<SpilledBlock> write_block(std::shared_ptr<SpillFile> file, std::string data) {
  SpilledBlock block{
      .file = std::move(file), .byte_count = data.size(), .hash = compute_block_hash(data)};
  block.offset = co_await block.file->append_data(std::move(data));
  co_return block;
}

std::unique_ptr<SpillStorage> create_spill_storage(Runtime& runtime, size_t loop_index,
                                                   SharedMemoryPool& memory_pool) {
  return std::make_unique<DiskSpillStorage>(runtime, loop_index, memory_pool);
}

std::shared_ptr<SpillQuota> create_spill_quota(int64_t temp_file_limit) {
  return temp_file_limit < 0 ? nullptr : std::make_shared<SpillQuota>(temp_file_limit);
}

}  // namespace tessera
