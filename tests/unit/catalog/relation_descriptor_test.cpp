#include "catalog/relation_descriptor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/relation_descriptor.pb.h"
#include "common/sql_error.h"

namespace tessera {
namespace {

RelationDescriptor make_orders_descriptor() {
  return {.id = uint64_t{1} << 40,
          .version = 3,
          .name = "orders",
          .columns = {{"buyer_id", TypeId::kInt8, true, ""},
                      {"status", {TypeId::kVarchar, 14}, false, "'new'"}},
          .primary_key = {1, 0},
          .primary_key_name = "orders_pkey",
          .check_constraints = {{"orders_buyer_id_check", "buyer_id > 0"}},
          .placement = {.kind = RelationPlacement::Kind::kHashDistributed}};
}

TEST(RelationDescriptor, RoundTripsBothPlacements) {
  RelationDescriptor descriptor = make_orders_descriptor();
  EXPECT_EQ(decode_relation_descriptor(encode_relation_descriptor(descriptor)), descriptor);
  EXPECT_THAT(list_relation_shards(descriptor, 3), testing::ElementsAre(0, 1, 2));
  descriptor.placement = {.shard_id = 2};
  EXPECT_EQ(decode_relation_descriptor(encode_relation_descriptor(descriptor)), descriptor);
  EXPECT_THAT(list_relation_shards(descriptor, 3), testing::ElementsAre(2));
}

TEST(RelationDescriptor, AddsUnitsToOldIntervalArrayDefaults) {
  // INTERVAL HOUR, without a precision.
  constexpr int32_t kHourTypmod = (1024 << 16) | 0xFFFF;
  RelationDescriptor descriptor = make_orders_descriptor();
  descriptor.columns[1].type = {get_array_type(TypeId::kInterval), kHourTypmod};
  for (const auto& [stored_text, expected_text] :
       {std::pair("'{1}'", "'{01:00:00}'"), {"'{00:00:01}'", "'{00:00:01}'"}}) {
    descriptor.columns[1].default_expression = stored_text;
    const RelationDescriptor decoded =
        decode_relation_descriptor(encode_relation_descriptor(descriptor));
    EXPECT_EQ(decoded.columns[1].default_expression, expected_text);
  }
}

TEST(RelationDescriptor, RejectsInvalidRecords) {
  using Mutation = void (*)(proto::StoredRelation&);
  const std::pair<Mutation, std::string> test_cases[] = {
      {[](auto& stored) { stored.set_format_version(4); }, "format version is 4"},
      {[](auto& stored) { stored.add_primary_key(2); }, "column index 2"},
      {[](auto& stored) { stored.set_distribution_column(9); }, "column index 9"},
      {[](auto& stored) { stored.mutable_columns(0)->set_type_oid(1); }, "type OID 1"},
      {[](auto& stored) { stored.clear_placement(); }, "no placement"},
  };
  for (const auto& [mutate_record, expected_message] : test_cases) {
    proto::StoredRelation stored;
    ASSERT_TRUE(stored.ParseFromString(encode_relation_descriptor(make_orders_descriptor())));
    mutate_record(stored);
    EXPECT_THAT([&] { decode_relation_descriptor(stored.SerializeAsString()); },
                testing::ThrowsMessage<SqlError>(testing::HasSubstr(expected_message)));
  }
  EXPECT_THROW(decode_relation_descriptor("\xff"), SqlError);
}

}  // namespace
}  // namespace tessera
