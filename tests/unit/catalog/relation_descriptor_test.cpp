#include "catalog/relation_descriptor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/object_dependencies.h"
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

TEST(RelationDescriptor, ViewDependsOnSourcesAndOnTablesOfIndexes) {
  const RelationDescriptor view{
      .oid = 20000,
      .kind = RelationKind::kView,
      .definition = ViewDefinition{"SELECT", {{.oid = 20000}, {.oid = 20004}}},
      .references = {{.oid = 20012, .relation_oid = 20008}}};
  EXPECT_EQ(decode_relation_descriptor(encode_relation_descriptor(view)), view);
  EXPECT_THAT(list_dependencies(view), testing::ElementsAre(20004, 20008));
}

TEST(RelationDescriptor, RoundTripsBothPlacements) {
  RelationDescriptor descriptor = make_orders_descriptor();
  EXPECT_EQ(decode_relation_descriptor(encode_relation_descriptor(descriptor)), descriptor);
  EXPECT_THAT(list_relation_shards(descriptor, 3), testing::ElementsAre(0, 1, 2));
  descriptor.placement = {.shard_id = 2};
  EXPECT_EQ(decode_relation_descriptor(encode_relation_descriptor(descriptor)), descriptor);
  EXPECT_THAT(list_relation_shards(descriptor, 3), testing::ElementsAre(2));
}

// Returns whether an index of `function_revision` with the key `expression` needs a rebuild.
bool is_index_outdated(const std::string& expression, uint32_t function_revision) {
  RelationDescriptor descriptor = make_orders_descriptor();
  descriptor.indexes = {{.keys = {{.expression = expression}}}};
  proto::StoredRelation stored;
  EXPECT_TRUE(stored.ParseFromString(encode_relation_descriptor(descriptor)));
  stored.mutable_indexes(0)->set_function_revision(function_revision);
  return decode_relation_descriptor(stored.SerializeAsString()).indexes[0].has_outdated_entries;
}

TEST(RelationDescriptor, OutdatesEarlierIndexesWithCharacterClasses) {
  for (const char* expression :
       {R"("substring"({column 1}, '\w+'))", R"("substring"({column 1}, {column 2}))",
        "{function 20000}({column 1})", "({column 1} !~ {column 2})",
        R"(({column 1} ~ "btrim"({column 2})))", "({column 1} ~* ANY (ARRAY[{column 2}]))",
        R"((CAST({column 1} AS "jsonb") @? CAST({column 2} AS "jsonpath")))",
        "unlisted_function({column 1})"}) {
    EXPECT_TRUE(is_index_outdated(expression, 1)) << expression;
    EXPECT_TRUE(is_index_outdated(expression, 2)) << expression;
    EXPECT_FALSE(is_index_outdated(expression, 3)) << expression;
  }
  for (const char* expression :
       {"lower({column 1})", R"("left"({column 1}, 2))",
        R"(CAST(({column 1} ->> 'a ~ ''b') AS "int4"))", "COALESCE(({column 1} + 1), 0)"}) {
    EXPECT_FALSE(is_index_outdated(expression, 2)) << expression;
    EXPECT_TRUE(is_index_outdated(expression, 0)) << expression;
  }
}

TEST(RelationDescriptor, RejectsInvalidRecords) {
  using Mutation = void (*)(proto::StoredRelation&);
  const std::pair<Mutation, std::string> test_cases[] = {
      {[](auto& stored) { stored.set_format_version(3); }, "format version is 3"},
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
