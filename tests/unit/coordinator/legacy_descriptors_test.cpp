#include "coordinator/migration/legacy_descriptors.h"

#include <gtest/gtest.h>

#include "catalog/relation_descriptor.pb.h"

namespace tessera {
namespace {

RelationDescriptor make_legacy_table() {
  return {.version = 1,
          .name = "orders",
          .columns = {{"buyer_id", TypeId::kInt8, true, ""}, {"status", TypeId::kText, false, ""}},
          .primary_key = {1, 0}};
}

proto::StoredRelation make_legacy_message(const RelationDescriptor& descriptor) {
  proto::StoredRelation stored;
  EXPECT_TRUE(stored.ParseFromString(encode_relation_descriptor(descriptor)));
  stored.set_format_version(3);
  return stored;
}

std::vector<RelationDescriptor> upgrade_messages(
    const std::vector<proto::StoredRelation>& messages) {
  std::vector<std::string> encodings(messages.size());
  std::ranges::transform(messages, encodings.begin(), &proto::StoredRelation::SerializeAsString);
  return decode_legacy_catalog(std::vector<std::string_view>(encodings.begin(), encodings.end()))
      .entries;
}

TEST(LegacyDescriptors, ForeignKeyGetsAnIndexThatPrecedesIt) {
  RelationDescriptor table = make_legacy_table();
  table.oid = 20000;
  table.indexes = {{.oid = 20004, .keys = {{.column = 0}, {.column = 1}}, .is_unique = true}};
  table.primary_key_oid = 20012;
  for (const auto& [key_oid, expected_index_oid] : {std::pair(20008U, 20004U), {20016U, 20012U}}) {
    table.foreign_keys = {{.columns = {0, 1}, .referenced_columns = {0, 1}, .oid = key_oid}};
    proto::StoredRelation stored = make_legacy_message(table);
    auto& name = *stored.mutable_foreign_keys(0)->mutable_legacy_referenced_table();
    name.set_schema(table.schema);
    name.set_name(table.name);
    const ForeignKey key = upgrade_messages({stored})[0].foreign_keys[0];
    EXPECT_EQ(key.referenced_table_oid, table.oid);
    EXPECT_EQ(key.index_oid, expected_index_oid);
  }
}

TEST(LegacyDescriptors, AddsUnitsToOldIntervalArrayDefaults) {
  // INTERVAL HOUR, without a precision.
  constexpr int32_t kHourTypmod = (1024 << 16) | 0xFFFF;
  RelationDescriptor descriptor = make_legacy_table();
  descriptor.columns[1].type = {get_array_type(TypeId::kInterval), kHourTypmod};
  for (const auto& [stored_text, expected_text] :
       {std::pair("'{1}'", "'{01:00:00}'"), {"'{00:00:01}'", "'{00:00:01}'"}}) {
    descriptor.columns[1].default_expression = stored_text;
    EXPECT_EQ(upgrade_messages({make_legacy_message(descriptor)})[0].columns[1].default_expression,
              expected_text);
  }
}

}  // namespace
}  // namespace tessera
