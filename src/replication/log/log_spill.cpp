#include "replication/log/log_spill.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <stdexcept>
#include <utility>

#include "replication/log/shard_append.h"

namespace tessera {
namespace {

constexpr size_t kBlockSize = size_t{1} << 20;
// Each receiver uses one block at a time.
constexpr size_t kMaxCachedBlockCount = 4;
constexpr size_t kMaxMemberBlockCount = 1024;
// The worker empties this directory at its start.
constexpr const char* kDirectory = "spill";
// The file leaves this much free space in addition to its own size.
constexpr uint64_t kMinFreeByteCount = uint64_t{1} << 30;

}  // namespace

LogSpill::LogSpill(EventLoop& loop, FileSystem& file_system, MvccStore& store, ShardId shard_id,
                   ShardLog& log, Callback on_read)
    : loop_(loop),
      file_system_(file_system),
      store_(store),
      shard_id_(shard_id),
      log_(log),
      on_read_(std::move(on_read)),
      last_index_(log.get_base_index()),
      epochs_{{last_index_, log.get_epoch(last_index_)}} {}

void LogSpill::start_write(size_t byte_count) {
  if (!std::exchange(is_writing_, true))
    loop_.spawn_task(write_blocks(shared_from_this(), byte_count));
}

Task<> LogSpill::write_blocks(std::shared_ptr<LogSpill> /*self*/, size_t byte_count) {
  const uint64_t final_size = file_size_ + byte_count;
  while (is_usable() && file_size_ < final_size && last_index_ < log_.get_applied_index()) {
    ShardAppend append;
    LogIndex index = last_index_;
    for (size_t size = 0; size < kBlockSize && index < log_.get_applied_index();) {
      const LogEntry& entry = log_.get_entry(++index);
      if (entry.epoch != get_epoch(index)) epochs_.emplace(index, entry.epoch);
      append.entries.push_back(entry.get_view());
      size += get_entry_size(entry);
    }
    std::string data;
    encode_append(append, data);
    Block block{.offset = file_size_};
    std::shared_ptr<File> file = file_;
    const std::string path =
        file ? "" : fmt::format("{}/log-{}", kDirectory, loop_.generate_random());
    const bool is_written = co_await access_file([&] {
      if (file_system_.get_free_byte_count() < kMinFreeByteCount + block.offset)
        throw std::runtime_error("too little disk space is free");
      if (!file) {
        file_system_.create_directory(kDirectory);
        file = file_system_.open_file(path);
        file_system_.remove_file(path);
      }
      block.byte_count = data.size();
      block.checksum = XXH3_64bits(data.data(), data.size());
      file->write_at(block.offset, data);
    });
    if (!is_written) co_return;
    file_ = std::move(file);
    blocks_.emplace(last_index_ + 1, block);
    file_size_ += block.byte_count;
    last_index_ = index;
  }
  if (file_size_ > shard_size_ && !is_oversized_) {
    std::vector<ShardId> shard_ids{shard_id_};
    shard_size_ = (co_await store_.estimate_shard_sizes(std::move(shard_ids), {})).front();
  }
  is_oversized_ = file_size_ > shard_size_ || blocks_.size() > kMaxMemberBlockCount;
  is_writing_ = false;
  if (is_closed_) close_file();
}

std::optional<size_t> LogSpill::list_entries(LogIndex first_index, size_t max_byte_count,
                                             EntryList& entries) {
  const LogIndex block_index = std::prev(blocks_.upper_bound(first_index))->first;
  const auto cached = cached_blocks_.find(block_index);
  if (cached == cached_blocks_.end()) {
    if (!std::exchange(is_reading_, true))
      loop_.spawn_task(read_block(shared_from_this(), block_index));
    return std::nullopt;
  }
  const EntryList& block_entries = cached->second.entries;
  size_t byte_count = 0;
  size_t offset = first_index - block_index;
  for (; offset < block_entries.size() && byte_count < max_byte_count; ++offset)
    byte_count += get_entry_size(entries.emplace_back(block_entries[offset]));
  cached->second.is_fully_listed = offset == block_entries.size();
  return byte_count;
}

Task<> LogSpill::read_block(std::shared_ptr<LogSpill> /*self*/, LogIndex first_index) {
  const Block block = blocks_.at(first_index);
  std::shared_ptr<File> file = file_;
  CachedBlock cached;
  const bool is_read = co_await access_file([&] {
    std::vector<char>& data = cached.data;
    data.resize(block.byte_count);
    std::exchange(file, nullptr)->read_at(block.offset, data);
    if (XXH3_64bits(data.data(), data.size()) != block.checksum)
      throw std::runtime_error(fmt::format("the block at offset {} is corrupt", block.offset));
    cached.entries = std::move(parse_appends({data.data(), data.size()}).value().front().entries);
  });
  is_reading_ = false;
  if (is_read) {
    std::erase_if(cached_blocks_, [](const auto& entry) { return entry.second.is_fully_listed; });
    if (cached_blocks_.size() == kMaxCachedBlockCount) cached_blocks_.clear();
    cached_blocks_[first_index] = std::move(cached);
  } else {
    close_file();
  }
  on_read_();
}

Task<bool> LogSpill::access_file(Callback work) {
  try {
    co_await loop_.run_blocking(BlockingPool::kRead, std::move(work));
  } catch (const std::runtime_error& error) {
    spdlog::warn("could not use the temporary log file of shard {}: {}", shard_id_, error.what());
    co_return false;
  }
  co_return true;
}

void LogSpill::close_file() {
  is_closed_ = true;
  loop_.submit_blocking(
      BlockingPool::kRead, [file = std::move(file_)]() mutable { file.reset(); }, [] {});
}

}  // namespace tessera
