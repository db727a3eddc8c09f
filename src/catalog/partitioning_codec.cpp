// The stored form of a Partitioning.

#include "catalog/partitioning.h"
#include "catalog/partitioning.pb.h"
#include "common/sql_error.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using StoredTree = proto::StoredPartitionTree;
using StoredTexts = google::protobuf::RepeatedPtrField<StoredTree::NumberedText>;

constexpr int kAclFieldCount = 4;

std::string encode_bound_values(const Row& values) {
  std::string bytes;
  if (!values.empty()) encode_row(values, bytes);
  return bytes;
}

Row decode_bound_values(std::string_view bytes) {
  return bytes.empty() ? Row() : decode_row(bytes);
}

void encode_partition_bound(const PartitionBound& bound, StoredTree::Bound& stored) {
  stored.set_is_default(bound.is_default);
  stored.set_values(encode_bound_values(bound.values));
  stored.set_lower_values(encode_bound_values(bound.lower.values));
  stored.set_is_lower_maximum(bound.lower.is_maximum);
  stored.set_upper_values(encode_bound_values(bound.upper.values));
  stored.set_is_upper_maximum(bound.upper.is_maximum);
  stored.set_modulus(bound.modulus);
  stored.set_remainder(bound.remainder);
}

PartitionBound decode_partition_bound(const StoredTree::Bound& stored) {
  return {stored.is_default(),
          decode_bound_values(stored.values()),
          {decode_bound_values(stored.lower_values()), stored.is_lower_maximum()},
          {decode_bound_values(stored.upper_values()), stored.is_upper_maximum()},
          stored.modulus(),
          stored.remainder()};
}

void encode_numbered_texts(const std::map<uint32_t, std::string>& texts, StoredTexts& stored) {
  for (const auto& [number, text] : texts) {
    StoredTree::NumberedText& entry = *stored.Add();
    entry.set_number(number);
    entry.set_text(text);
  }
}

std::map<uint32_t, std::string> decode_numbered_texts(const StoredTexts& stored) {
  std::map<uint32_t, std::string> texts;
  for (const StoredTree::NumberedText& entry : stored) texts[entry.number()] = entry.text();
  return texts;
}

void encode_properties(const PartitionProperties& properties, StoredTree::Properties& stored) {
  stored.set_schema(properties.schema);
  stored.set_name(properties.name);
  stored.set_owner_oid(properties.owner_oid);
  stored.set_has_acl(properties.acl.has_value());
  for (const AclItem& item : properties.acl.value_or(Acl())) {
    for (const uint32_t field : {item.grantee_oid, item.grantor_oid, uint32_t{item.privileges},
                                 uint32_t{item.grant_options}})
      stored.add_acl_fields(field);
  }
  for (const auto& [name, value] : properties.options) {
    stored.add_options(name);
    stored.add_options(value);
  }
  encode_numbered_texts(properties.column_comments, *stored.mutable_column_comments());
  encode_numbered_texts(properties.index_names, *stored.mutable_index_names());
  stored.set_primary_key_oid(properties.primary_key_oid);
  stored.set_replica_identity(properties.replica_identity);
  stored.mutable_column_order()->Add(properties.column_order.begin(),
                                     properties.column_order.end());
  stored.set_truncation_count(properties.truncation_count);
}

PartitionProperties decode_properties(const StoredTree::Properties& stored) {
  PartitionProperties properties{.schema = stored.schema(),
                                 .name = stored.name(),
                                 .owner_oid = stored.owner_oid(),
                                 .column_comments = decode_numbered_texts(stored.column_comments()),
                                 .index_names = decode_numbered_texts(stored.index_names()),
                                 .primary_key_oid = stored.primary_key_oid(),
                                 .replica_identity = static_cast<char>(stored.replica_identity())};
  properties.truncation_count = stored.truncation_count();
  properties.column_order.assign(stored.column_order().begin(), stored.column_order().end());
  Acl acl;
  const auto& fields = stored.acl_fields();
  for (int index = 0; index + kAclFieldCount <= fields.size(); index += kAclFieldCount) {
    acl.push_back({fields[index], fields[index + 1], static_cast<Privileges>(fields[index + 2]),
                   static_cast<Privileges>(fields[index + 3])});
  }
  if (stored.has_acl()) properties.acl = std::move(acl);
  for (int index = 0; index + 1 < stored.options_size(); index += 2)
    properties.options[stored.options(index)] = stored.options(index + 1);
  return properties;
}

}  // namespace

std::string encode_partitioning(const Partitioning& partitioning, bool includes_properties) {
  const PartitionTree& tree = partitioning.get_tree();
  StoredTree stored;
  for (const Partition& partition : tree.partitions) {
    StoredTree::Partition& entry = *stored.add_partitions();
    entry.set_oid(partition.oid);
    entry.set_parent_oid(partition.parent_oid);
    encode_partition_bound(partition.bound, *entry.mutable_bound());
    entry.set_strategy(static_cast<uint32_t>(partition.strategy));
    for (const uint32_t index : partition.key_columns) entry.add_key_columns(index);
    entry.set_storage_number(partition.storage_number);
    for (const uint32_t index : partition.not_null_columns) entry.add_not_null_columns(index);
    if (includes_properties) encode_properties(partition.properties, *entry.mutable_properties());
  }
  for (const RetiredRows& rows : tree.retired_rows) {
    StoredTree::RetiredRows& entry = *stored.add_retired_rows();
    entry.set_storage_number(rows.storage_number);
    entry.set_ancestor_oid(rows.ancestor_oid);
    if (rows.bound) encode_partition_bound(*rows.bound, *entry.mutable_bound());
    entry.mutable_index_ids()->Add(rows.index_ids.begin(), rows.index_ids.end());
    stored.set_marker(std::string(kRetiredRowsMarker));
  }
  stored.set_next_storage_number(tree.next_storage_number);
  stored.set_attachment_id(tree.attachment_id);
  return stored.SerializeAsString();
}

Partitioning decode_partitioning(std::string_view bytes) {
  StoredTree stored;
  if (!stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw SqlError(SqlState::kDataCorrupted, "partition tree of {} bytes is malformed",
                   bytes.size());
  PartitionTree tree{.next_storage_number = stored.next_storage_number(),
                     .attachment_id = stored.attachment_id()};
  tree.partitions.reserve(stored.partitions_size());
  for (const StoredTree::Partition& entry : stored.partitions()) {
    tree.partitions.push_back({entry.oid(),
                               entry.parent_oid(),
                               decode_partition_bound(entry.bound()),
                               static_cast<PartitionStrategy>(entry.strategy()),
                               {entry.key_columns().begin(), entry.key_columns().end()},
                               entry.storage_number(),
                               {entry.not_null_columns().begin(), entry.not_null_columns().end()},
                               decode_properties(entry.properties())});
  }
  for (const StoredTree::RetiredRows& entry : stored.retired_rows()) {
    RetiredRows& rows =
        tree.retired_rows.emplace_back(entry.storage_number(), entry.ancestor_oid());
    if (entry.has_bound()) rows.bound = decode_partition_bound(entry.bound());
    rows.index_ids.assign(entry.index_ids().begin(), entry.index_ids().end());
  }
  return Partitioning(std::move(tree));
}

}  // namespace tessera
