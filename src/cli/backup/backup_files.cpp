#include "cli/backup/backup_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <set>

#include "cli/backup/file_envelope.h"

namespace tessera::backup {
namespace {

constexpr size_t kChangeBlockSize = size_t{1} << 20;
// Each file is one request to S3, which a failure repeats.
constexpr size_t kBlockFileSize = size_t{8} << 20;

}  // namespace

uint64_t generate_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

BackupFiles::BackupFiles(const proto::BackupLocation& location, std::stop_token stop_token)
    : url_(location.url()),
      key_(location.encryption_key()),
      store_(is_s3_url(url_) ? open_s3_store(location, std::move(stop_token))
                             : open_directory_store(url_)) {}

void BackupFiles::write_file(const std::string& name,
                             const google::protobuf::MessageLite& message) const {
  std::string payload;
  if (!message.SerializeToString(&payload)) throw make_file_error(name, "would be too large");
  store_->put_object(name, seal_file(name, payload, key_));
}

bool BackupFiles::try_read_file(const std::string& name,
                                google::protobuf::MessageLite& message) const {
  std::optional<std::string> contents = store_->get_object(name);
  if (!contents) return false;
  try {
    contents = unseal_file(name, *contents, key_);
  } catch (const std::runtime_error& error) {
    throw make_file_error(name, error.what());
  }
  if (!message.ParseFromString(*contents)) throw make_file_error(name, "is malformed");
  return true;
}

FileError BackupFiles::make_file_error(std::string_view name, std::string_view predicate) const {
  return FileError(fmt::format(R"(backup file "{}/{}" {})", url_, name, predicate));
}

void BlockSetWriter::add_block(proto::BlockSet::Block block, uint64_t byte_count) {
  result_.set_byte_count(result_.byte_count() + byte_count);
  pending_size_ += block.frame().size();
  *pending_.add_blocks() = std::move(block);
  if (pending_size_ >= kBlockFileSize) write_pending_blocks();
}

void BlockSetWriter::add_row(const BlockRow& row) {
  rows_.append_row(row);
  if (rows_.get_size() >= kChangeBlockSize) compress_rows();
}

void BlockSetWriter::compress_rows() {
  const std::string rows = rows_.take_block();
  if (rows.empty()) return;
  proto::BlockSet::Block block;
  block.set_frame(compress_row_block(rows));
  add_block(std::move(block), rows.size());
}

void BlockSetWriter::write_pending_blocks() {
  proto::BlockSet::File& file = *result_.add_files();
  file.set_name(fmt::format("{}{:016x}.rows", name_prefix_, generate_random_id()));
  file.set_min_shard_id(pending_.blocks().begin()->shard_id());
  file.set_max_shard_id(pending_.blocks().rbegin()->shard_id());
  std::set<std::pair<RelationId, RelationId>> ranges;
  for (const proto::BlockSet::Block& block : pending_.blocks()) {
    if (block.has_relations() &&
        ranges.emplace(block.relations().first_id(), block.relations().last_id()).second)
      *file.add_relations() = block.relations();
  }
  files_.write_file(file.name(), std::exchange(pending_, {}));
  pending_size_ = 0;
}

proto::BlockSet BlockSetWriter::finish_blocks(size_t max_inline_size) {
  compress_rows();
  if (pending_size_ > max_inline_size) write_pending_blocks();
  result_.mutable_blocks()->Swap(pending_.mutable_blocks());
  return std::move(result_);
}

void merge_block_sets(proto::BlockSet part, proto::BlockSet& blocks) {
  part.set_byte_count(part.byte_count() + blocks.byte_count());
  blocks.MergeFrom(part);
}

BlockSource BlockSetReader::open_blocks(std::optional<ShardId> shard_id) {
  return [this, shard_id, part_index = 0, block_index = 0]() mutable -> std::optional<std::string> {
    for (; part_index <= blocks_.files_size(); ++part_index, block_index = 0) {
      if (part_index < blocks_.files_size() &&
          !has_selected_rows(blocks_.files(part_index), shard_id))
        continue;
      for (const proto::BlockSet& part = load_part(part_index); block_index < part.blocks_size();) {
        const proto::BlockSet::Block& block = part.blocks(block_index++);
        if ((!shard_id || block.shard_id() == *shard_id) &&
            (!block.has_relations() || has_selected_rows(block.relations())))
          return decompress_row_block(block.frame());
      }
    }
    return std::nullopt;
  };
}

bool BlockSetReader::has_selected_rows(const proto::BlockSet::RelationRange& range) const {
  return relation_id_ == 0 || (range.first_id() <= relation_id_ && relation_id_ <= range.last_id());
}

bool BlockSetReader::has_selected_rows(const proto::BlockSet::File& file,
                                       std::optional<ShardId> shard_id) const {
  if (shard_id && (*shard_id < file.min_shard_id() || *shard_id > file.max_shard_id()))
    return false;
  return file.relations().empty() || std::ranges::any_of(file.relations(), [&](const auto& range) {
           return has_selected_rows(range);
         });
}

const proto::BlockSet& BlockSetReader::load_part(int index) {
  if (index == blocks_.files_size()) return blocks_;
  if (index != loaded_index_)
    loaded_file_ = files_.read_file<proto::BlockSet>(blocks_.files(index).name());
  loaded_index_ = index;
  return loaded_file_;
}

void BlockCursor::advance_row() {
  while ((row_ = reader_.read_row()) == nullptr && (block_ = read_block_()))
    reader_ = RowBlockReader(*block_);
}

}  // namespace tessera::backup
