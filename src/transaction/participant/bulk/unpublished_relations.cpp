#include "transaction/participant/bulk/unpublished_relations.h"

#include <google/protobuf/io/coded_stream.h>

#include "common/check.h"

namespace tessera {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

void append_loaded_row(std::string_view key, std::optional<std::string_view> value,
                       std::string& rows) {
  uint8_t header[10];
  uint8_t* end = CodedOutputStream::WriteVarint32ToArray(key.size(), header);
  end = CodedOutputStream::WriteVarint32ToArray(value ? value->size() + 1 : 0, end);
  rows.append(reinterpret_cast<const char*>(header), end - header).append(key);
  if (value) rows.append(*value);
}

void UnpublishedRelations::apply_load(const proto::ShardEntry& entry) {
  for (const proto::LoadedRows& loaded : entry.loaded_rows()) {
    if (entry.transaction_id() != 0) owners_[loaded.relation_id()] = entry.transaction_id();
    const std::string_view rows = loaded.rows();
    CodedInputStream input(reinterpret_cast<const uint8_t*>(rows.data()),
                           static_cast<int>(rows.size()));
    const auto read_bytes = [&](uint32_t size) {
      const size_t offset = input.CurrentPosition();
      TESSERA_CHECK(input.Skip(static_cast<int>(size)), "truncated row on shard {}", shard_id_);
      return rows.substr(offset, size);
    };
    for (uint32_t key_size = 0, value_tag = 0;
         input.ReadVarint32(&key_size) && input.ReadVarint32(&value_tag);) {
      const std::string_view key = read_bytes(key_size);
      store_.write_version(
          {loaded.relation_id(), shard_id_}, key, entry.timestamp(),
          value_tag == 0 ? std::nullopt : std::optional(read_bytes(value_tag - 1)));
    }
  }
}

void UnpublishedRelations::apply_discard(const proto::ShardEntry& entry) {
  for (const proto::LoadedRows& loaded : entry.loaded_rows()) {
    if (owners_.erase(loaded.relation_id()) > 0)
      store_.drop_table({loaded.relation_id(), shard_id_});
  }
}

void UnpublishedRelations::save_state(proto::SavedShardState& state) const {
  for (const auto& [relation_id, transaction_id] : owners_) {
    auto& saved = *state.add_unpublished_relations();
    saved.set_relation_id(relation_id);
    saved.set_transaction_id(transaction_id);
  }
}

void UnpublishedRelations::restore_state(const proto::SavedShardState& state) {
  owners_.clear();
  for (const auto& saved : state.unpublished_relations())
    owners_[saved.relation_id()] = saved.transaction_id();
}

}  // namespace tessera
