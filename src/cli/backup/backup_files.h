#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>

#include "changes/row_block.h"
#include "cli/backup/object_store.h"
#include "coordinator/backup/backup_format.pb.h"

namespace tessera::backup {

// The one manifest of a backup outside an archive.
inline constexpr const char* kBackupManifestName = "manifest";

uint64_t generate_random_id();

// A file is missing or damaged, unlike the errors of a location that cannot be reached.
struct FileError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The files of one backup or archive, each of which is a message in an envelope (file_envelope.h).
// Thread-safe. Methods throw std::runtime_error that names the file.
class BackupFiles {
 public:
  explicit BackupFiles(const proto::BackupLocation& location, std::stop_token stop_token = {});

  [[nodiscard]] const std::string& get_url() const { return url_; }
  [[nodiscard]] ObjectStore& get_store() const { return *store_; }
  void write_file(const std::string& name, const google::protobuf::MessageLite& message) const;
  // Returns false if the file is missing.
  bool try_read_file(const std::string& name, google::protobuf::MessageLite& message) const;
  template <typename Message>
  [[nodiscard]] Message read_file(const std::string& name) const {
    Message message;
    if (!try_read_file(name, message)) throw make_file_error(name, "is missing");
    return message;
  }
  [[nodiscard]] FileError make_file_error(std::string_view name, std::string_view predicate) const;

 private:
  std::string url_;
  std::string key_;
  std::unique_ptr<ObjectStore> store_;
};

// Collects blocks, and writes a file whenever it has several MiB.
class BlockSetWriter {
 public:
  // The files' names start with `name_prefix`, and are unique.
  BlockSetWriter(const BackupFiles& files, std::string name_prefix)
      : files_(files), name_prefix_(std::move(name_prefix)) {}

  // Use one of these two.
  void add_block(proto::BlockSet::Block block, uint64_t byte_count);
  void add_row(const BlockRow& row);
  // The last blocks stay in the result unless their size exceeds `max_inline_size`.
  proto::BlockSet finish_blocks(size_t max_inline_size);

 private:
  void compress_rows();
  void write_pending_blocks();

  const BackupFiles& files_;
  const std::string name_prefix_;
  RowBlockWriter rows_;
  proto::BlockSet pending_;
  size_t pending_size_ = 0;
  proto::BlockSet result_;
};

// Appends the blocks of `part`, whose shards `blocks` does not have.
void merge_block_sets(proto::BlockSet part, proto::BlockSet& blocks);

// Returns the next row block without compression, or nothing at the end.
using BlockSource = std::function<std::optional<std::string>()>;

// Reads a BlockSet, and keeps its last file in memory. The arguments must outlive it.
class BlockSetReader {
 public:
  // Unless `relation_id` is 0, it skips files and blocks that have no row of that relation.
  BlockSetReader(const BackupFiles& files, const proto::BlockSet& blocks,
                 RelationId relation_id = 0)
      : files_(files), blocks_(blocks), relation_id_(relation_id) {}

  // Returns the blocks of one shard, or all. The result is valid until the next call.
  BlockSource open_blocks(std::optional<ShardId> shard_id);

 private:
  // Returns the file with that index, or after the last one `blocks_` itself.
  const proto::BlockSet& load_part(int index);
  [[nodiscard]] bool has_selected_rows(const proto::BlockSet::RelationRange& range) const;
  [[nodiscard]] bool has_selected_rows(const proto::BlockSet::File& file,
                                       std::optional<ShardId> shard_id) const;

  const BackupFiles& files_;
  const proto::BlockSet& blocks_;
  const RelationId relation_id_;
  int loaded_index_ = -1;
  proto::BlockSet loaded_file_;
};

// The rows of a BlockSource.
class BlockCursor {
 public:
  explicit BlockCursor(BlockSource read_block) : read_block_(std::move(read_block)) {
    advance_row();
  }
  BlockCursor(const BlockCursor&) = delete;
  BlockCursor& operator=(const BlockCursor&) = delete;

  // Returns null at the end.
  [[nodiscard]] const BlockRow* get_row() const { return row_; }
  void advance_row();

 private:
  BlockSource read_block_;
  std::optional<std::string> block_;
  RowBlockReader reader_;
  const BlockRow* row_ = nullptr;
};

// The order of a shard's rows in a snapshot.
inline std::strong_ordering compare_row_keys(const BlockRow& left, const BlockRow& right) {
  if (left.relation_id != right.relation_id) return left.relation_id <=> right.relation_id;
  return left.key <=> right.key;
}

}  // namespace tessera::backup
