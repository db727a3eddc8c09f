#include "cli/backup/relation_loading.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "cli/backup/backup_caller.h"
#include "types/byte_order.h"
#include "types/distribution.h"
#include "types/row_codec.h"

namespace tessera::backup {

void create_relation(SqlConnection& connection, const RelationDescriptor& table, ShardId first_id,
                     ShardId end_id) {
  const ShardId shard_id = table.placement.shard_id;
  if (!table.is_hash_distributed() && (shard_id < first_id || shard_id >= end_id)) return;
  proto::BackupRequest request;
  request.mutable_create_table()->set_table(encode_relation_descriptor(table));
  request.mutable_create_table()->set_first_shard_id(first_id);
  request.mutable_create_table()->set_end_shard_id(end_id);
  send_backup_request(connection, request);
}

void load_index(SqlConnection& connection, const RelationDescriptor& table,
                std::optional<uint32_t> position) {
  proto::BackupRequest request;
  request.mutable_build_index()->set_table(encode_relation_descriptor(table));
  if (position) request.mutable_build_index()->set_position(*position);
  send_backup_request(connection, request);
}

bool is_caused_by_rows(const QueryError& error) {
  constexpr std::array<std::string_view, 4> kClusterErrorClasses = {"53", "57", "58", "XX"};
  return error.kind == bench::ErrorKind::kUnexpected &&
         std::ranges::count(kClusterErrorClasses, error.sqlstate.substr(0, 2)) == 0;
}

std::string describe_invalid_index(const RelationDescriptor& table, uint32_t position) {
  return fmt::format(R"(index "{}" of table "{}.{}", which is now invalid)",
                     table.indexes[position].name, table.schema, table.name);
}

void RangeLoader::add_row(const RelationDescriptor& table, BlockRow row) {
  const ShardId shard_id = route_row(table, row);
  if (shard_id < first_id_ || shard_id - first_id_ >= blocks_.size()) return;
  row.relation_id = table.id;
  // Earlier releases generated keys that are unique only on their shard. No transaction has the
  // id 0, with which these start.
  if (table.primary_key.empty() && renumbers_rows_) {
    generated_key_ = row.key.substr(0, table.partitioning ? kStorageNumberSize : 0);
    generated_key_.append(sizeof(TransactionId), '\0');
    append_big_endian((uint64_t{row.shard_id} << (64 - kShardIdBitCount)) | row_count_,
                      sizeof(uint64_t), generated_key_);
    row.key = generated_key_;
  }
  ++row_count_;
  RowBlockWriter& block = blocks_[shard_id - first_id_];
  buffered_size_ -= block.get_size();
  block.append_row(row);
  buffered_size_ += block.get_size();
  if (buffered_size_ >= kRestoreRequestSize) send_rows();
}

void RangeLoader::send_rows() {
  if (buffered_size_ == 0) return;
  proto::BackupRequest request;
  auto& blocks = *request.mutable_load_rows()->mutable_blocks();
  for (size_t index = 0; index < blocks_.size(); ++index) {
    if (blocks_[index].get_size() > 0) blocks[first_id_ + index] = blocks_[index].take_block();
  }
  send_backup_request(connection_, request);
  if (progress_ != nullptr) progress_->add_bytes(buffered_size_);
  buffered_size_ = 0;
}

ShardId RangeLoader::route_row(const RelationDescriptor& table, const BlockRow& row) {
  if (!table.is_hash_distributed()) return table.placement.shard_id;
  if (mapping_.target_count == mapping_.source_count) return row.shard_id;
  const uint32_t column = table.placement.distribution_column;
  values_.resize(std::max<size_t>(values_.size(), column + 1));
  decode_columns(row.value.value(), {&column, 1}, values_, table.missing_values);
  return get_shard_for_value(values_[column], mapping_.target_count);
}

}  // namespace tessera::backup
