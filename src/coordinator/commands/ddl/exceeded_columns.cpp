#include "coordinator/commands/ddl/exceeded_columns.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <string>
#include <vector>

#include "coordinator/commands/ddl/table_storage.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

// Returns a condition that is true if the value of `column` does not fit its type, or nothing if
// no type is wider.
std::optional<std::string> format_excess_test(const ColumnDescriptor& column) {
  if (column.is_dropped || column.type.domain != TypeId::kNone) return std::nullopt;
  const std::string name = format_name(column.name);
  const TypeId type = column.type.id;
  if (type == TypeId::kInt2) return name + "::int8 NOT BETWEEN -32768 AND 32767";
  if (type == TypeId::kInt4) return name + "::int8 NOT BETWEEN -2147483648 AND 2147483647";
  if (column.type.typmod == kNoTypmod) return std::nullopt;
  // Modifiers are encoded as in PostgreSQL.
  const int32_t modifier = column.type.typmod - 4;
  if (type == TypeId::kVarchar) return fmt::format("length({}) > {}", name, modifier);
  if (type != TypeId::kNumeric) return std::nullopt;
  const int32_t scale = ((modifier & 0x7ff) ^ 0x400) - 0x400;
  return fmt::format("{0} <> 'NaN' AND ({0} <> round({0}, {1}) OR abs({0}) >= 1e{2})", name, scale,
                     (modifier >> 16) - scale);
}

}  // namespace

Task<> widen_exceeded_columns(SessionContext& session, DescriptorPtr table,
                              RelationDescriptor& changed) {
  std::vector<std::string> tests;
  std::vector<ColumnDescriptor*> columns;
  for (ColumnDescriptor& column : changed.columns) {
    const std::optional<std::string> test = format_excess_test(column);
    if (!test) continue;
    tests.push_back(fmt::format("bool_or({}) IS TRUE", *test));
    columns.push_back(&column);
  }
  if (tests.empty()) co_return;
  co_await lock_table_rows(session, *table, "repairing");
  // The indexes can lack entries.
  const auto source = std::make_shared<RelationDescriptor>(*table);
  source->indexes.clear();
  std::vector<DescriptorPtr> tables{source};
  const auto plan = co_await plan_definition_query(
      session,
      fmt::format("SELECT {} FROM {}", absl::StrJoin(tests, ", "),
                  format_qualified_name(table->get_qualified_name())),
      std::move(tables));
  const Row results = (co_await session.transaction.run_plan(plan)).value();
  for (size_t index = 0; index < columns.size(); ++index) {
    if (!results[index].get_bool()) continue;
    DataType& type = columns[index]->type;
    if (is_integer_type(type.id)) type.id = TypeId::kInt8;
    type.typmod = kNoTypmod;
    spdlog::warn(R"(widening column "{}" of table "{}", which has values of a lost type change)",
                 columns[index]->name, table->name);
  }
}

}  // namespace tessera
