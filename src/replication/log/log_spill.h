#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replication/log/shard_log.h"
#include "runtime/event_loop.h"
#include "runtime/file_system.h"
#include "storage/mvcc_store.h"

namespace tessera {

// A temporary file with consecutive applied entries of a ShardLog, which can then trim them while a
// receiver or member still needs them. It is not durable: losing it only makes the receiver copy
// the shard again. Create it with std::make_shared, because its file operations keep it alive.
class LogSpill : public std::enable_shared_from_this<LogSpill> {
 public:
  // The first entry will be the one after the current base of `log`. `on_read` runs when a read has
  // ended, also after a failure.
  LogSpill(EventLoop& loop, FileSystem& file_system, MvccStore& store, ShardId shard_id,
           ShardLog& log, Callback on_read);

  [[nodiscard]] LogIndex get_base_index() const { return epochs_.begin()->first; }
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  // `index` is between the base index and the last index.
  [[nodiscard]] Epoch get_epoch(LogIndex index) const {
    return std::prev(epochs_.upper_bound(index))->second;
  }
  // True if the file has no entry from `index` on, and none is being written.
  [[nodiscard]] bool ends_before(LogIndex index) const {
    return !is_writing_ && last_index_ < index;
  }
  // False after a failed read, and once the log has trimmed an entry that is not in the file.
  [[nodiscard]] bool is_usable() const {
    return !is_closed_ && last_index_ >= log_.get_base_index();
  }

  [[nodiscard]] uint64_t get_file_size() const { return file_size_; }
  // True once a copy of the shard would be smaller, or the index of the file is large.
  [[nodiscard]] bool is_oversized() const { return is_oversized_; }

  // Appends about `byte_count` of the next applied entries, unless a write is running or has
  // failed.
  void start_write(size_t byte_count);
  // Like ShardLog::list_entries. If the entry `first_index` is not in memory, starts to read it and
  // returns nothing.
  std::optional<size_t> list_entries(LogIndex first_index, size_t max_byte_count,
                                     EntryList& entries);
  // Frees the disk space outside the event loop.
  void close_file();

 private:
  struct Block {
    uint64_t offset = 0;
    size_t byte_count = 0;
    uint64_t checksum = 0;
  };
  struct CachedBlock {
    std::vector<char> data;
    // These point into `data`.
    EntryList entries;
    bool is_fully_listed = false;
  };

  Task<> write_blocks(std::shared_ptr<LogSpill> self, size_t byte_count);
  Task<> read_block(std::shared_ptr<LogSpill> self, LogIndex first_index);
  // Returns false if `work` has thrown.
  Task<bool> access_file(Callback work);

  EventLoop& loop_;
  FileSystem& file_system_;
  MvccStore& store_;
  const ShardId shard_id_;
  ShardLog& log_;
  Callback on_read_;
  std::shared_ptr<File> file_;
  uint64_t file_size_ = 0;
  // The last estimate.
  uint64_t shard_size_ = 0;
  bool is_oversized_ = false;
  LogIndex last_index_;
  // These three are by their first index.
  std::map<LogIndex, Epoch> epochs_;
  std::map<LogIndex, Block> blocks_;
  std::map<LogIndex, CachedBlock> cached_blocks_;
  // Stays true after a failed write.
  bool is_writing_ = false;
  bool is_reading_ = false;
  bool is_closed_ = false;
};

}  // namespace tessera
