#include "sql/binder/bound_form.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace tessera {
namespace {

RelationDescriptor make_checked_table() {
  RelationDescriptor table{.name = "accounts",
                           .columns = {{.name = "balance", .type = TypeId::kInt4}},
                           .check_constraints = {{"positive", "({column 0} > 1.5)"}}};
  update_bound_expressions({}, table);
  return table;
}

std::string get_check_signature(const RelationDescriptor& table) {
  const ExpressionSite site{ExpressionSite::Kind::kCheck, table.check_constraints[0].expression};
  return load_table_expression({}, table, site)->function->signature;
}

// Data directories have this key and these bytes.
TEST(BoundForm, HasAStableKeyAndEncoding) {
  const auto [key, encoding] = *make_checked_table().bound_expressions.begin();
  EXPECT_EQ(key, 12477139799744959932U);
  EXPECT_EQ(absl::Base64Escape(encoding),
            "CgYIARICCBcKDggEEgMIpA0iAQE6AggXCg0SAwikDSoGBwQAAQAPCh4IAxICCBAiAgID"
            "MhI+KG51bWVyaWMsbnVtZXJpYyk=");
}

TEST(BoundForm, OverridesTheTextUntilAColumnTypeChanges) {
  RelationDescriptor table = make_checked_table();
  // As if another release had resolved the operator differently.
  std::string& encoding = table.bound_expressions.begin()->second;
  encoding[encoding.find(">(")] = '<';
  table.columns[0].name = "amount";
  table.columns.push_back({.name = "note", .type = TypeId::kText});
  update_bound_expressions({}, table);
  EXPECT_EQ(get_check_signature(decode_relation_descriptor(encode_relation_descriptor(table))),
            "<(numeric,numeric)");

  table.columns[0].type = TypeId::kFloat8;
  update_bound_expressions({}, table);
  EXPECT_EQ(get_check_signature(table), ">(float8,float8)");
  EXPECT_EQ(table.bound_expressions.size(), 1);
}

}  // namespace
}  // namespace tessera
