#include "coordinator/commands/ddl/exceeded_columns.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/dropped_expression_log.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/binder/bound_statement.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"
#include "types/defined_types.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// Returns a condition that is true if the value of `column` does not fit its type, or nothing if
// no type is wider.
std::optional<std::string> format_excess_test(const ColumnDescriptor& column) {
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

// Returns `table` without the properties from which the planner infers anything about its rows. The
// indexes can lack entries.
RelationDescriptor remove_constraints(const RelationDescriptor& table) {
  RelationDescriptor source = strip_table(table);
  for (ColumnDescriptor& column : source.columns) {
    column.is_not_null = false;
    column.type.domain = TypeId::kNone;
  }
  return source;
}

// Runs the statement that has the name of `table` between `prefix` and `suffix`.
Task<std::optional<Row>> run_on_table(SessionContext& session, RelationDescriptor table,
                                      std::string prefix, std::string suffix,
                                      DescriptorPtr type_entry = nullptr) {
  std::string text =
      fmt::format("{} {} {}", prefix, format_qualified_name(table.get_qualified_name()), suffix);
  std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(std::move(table)),
                                    std::move(type_entry)};
  const auto plan = co_await plan_definition_query(session, std::move(text), std::move(tables));
  co_return co_await session.transaction.run_plan(plan);
}

// Whether a value of the column violates a constraint of its domain. Earlier values can violate one
// that is NOT VALID or not immutable, so such a domain is not tested.
Task<bool> violates_domain(SessionContext& session, const RelationDescriptor& table,
                           const ColumnDescriptor& column) {
  if (column.type.domain == TypeId::kNone) co_return false;
  for (TypeId type = column.type.domain; is_domain_type(type);) {
    const DomainDefinition& domain = get_domain_definition(type);
    if (!std::ranges::all_of(domain.checks, &DomainCheck::is_validated)) co_return false;
    type = domain.base_type.domain;
  }
  const DescriptorPtr entry = co_await session.catalog.find_object(
      get_type_entry_oid(column.type.domain), SessionCatalog::Source::kCatalog);
  if (!entry || entry->get_defined_type() != column.type.domain) co_return false;
  try {
    const RelationDescriptor source = strip_table(table);
    const std::string cast = fmt::format("{}::pg_catalog.text::{}", format_name(column.name),
                                         format_qualified_name(entry->get_qualified_name()));
    if (co_await find_conversion_volatility(session, source, cast) != Volatility::kImmutable)
      co_return false;
    co_await run_on_table(session, remove_constraints(table),
                          fmt::format("SELECT count({}::{}) FROM", format_name(column.name),
                                      format_qualified_name(entry->get_qualified_name())),
                          "", entry);
  } catch (const SqlError& error) {
    if (is_repeatable_failure(error)) throw;
    co_return error.sqlstate == SqlState::kCheckViolation ||
        error.sqlstate == SqlState::kNotNullViolation;
  }
  co_return false;
}

}  // namespace

Task<> compute_derived_values(SessionContext& session, const RelationDescriptor& table) {
  co_await lock_table_rows(session, table, "repairing");
  const std::set<uint32_t> dropped_indexes = co_await take_dropped_expressions(session, table);
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    const ColumnDescriptor& column = table.columns[index];
    const std::string name = format_name(column.name);
    std::string condition = name + " IS NULL";
    if (!column.is_generated && column.identity == ColumnIdentity::kNone) continue;
    // A stored function can have been replaced since it computed a value, or depend on settings.
    if (is_generated_by_function(column)) {
      if (!dropped_indexes.contains(index)) continue;
    } else if (column.is_generated) {
      // Not every type has an equality operator.
      condition = fmt::format("{}::pg_catalog.text IS DISTINCT FROM ({})::pg_catalog.text", name,
                              expand_stored_text(table, column.default_expression));
    }
    co_await run_on_table(session, remove_constraints(table), "UPDATE",
                          fmt::format("SET {} = DEFAULT WHERE {}", name, condition));
  }
}

Task<> widen_exceeded_columns(SessionContext& session, DescriptorPtr table,
                              RelationDescriptor& changed) {
  co_await lock_table_rows(session, *table, "repairing");
  // Two for each column.
  std::vector<std::string> tests;
  for (const ColumnDescriptor& column : changed.columns) {
    const std::optional<std::string> test =
        column.is_dropped ? std::nullopt : format_excess_test(column);
    tests.push_back(test ? fmt::format("bool_or({}) IS TRUE", *test) : "false");
    tests.push_back(column.is_not_null
                        ? fmt::format("count({}) < count(*)", format_name(column.name))
                        : "false");
  }
  Row results;
  for (size_t start = 0; start < tests.size(); start += kMaxTableColumnCount) {
    const auto part = std::span(tests).subspan(
        start, std::min<size_t>(kMaxTableColumnCount, tests.size() - start));
    const std::optional<Row> row = co_await run_on_table(
        session, remove_constraints(*table),
        fmt::format("SELECT {}, count(*) FROM", absl::StrJoin(part, ", ")), "");
    results.insert(results.end(), row.value().begin(), row.value().end() - 1);
  }
  for (size_t index = 0; index < changed.columns.size(); ++index) {
    ColumnDescriptor& column = changed.columns[index];
    const ColumnDescriptor original = column;
    if (results[2 * index].get_bool()) {
      if (is_integer_type(column.type.id)) column.type.id = TypeId::kInt8;
      column.type.typmod = kNoTypmod;
      column.type.domain = TypeId::kNone;
    }
    if (co_await violates_domain(session, *table, column)) column.type.domain = TypeId::kNone;
    if (results[2 * index + 1].get_bool()) column.is_not_null = false;
    if (column == original) continue;
    spdlog::warn(R"(widening column "{}" of table "{}", which has values of a lost change)",
                 column.name, table->name);
  }
}

Task<> hide_lost_columns(SessionContext& session, DescriptorPtr table,
                         RelationDescriptor& changed) {
  co_await lock_table_rows(session, *table, "repairing");
  RelationDescriptor source = remove_constraints(*table);
  while (changed.columns.size() < kMaxTableColumnCount) {
    const ColumnDescriptor dropped = make_dropped_column(changed.columns.size());
    source.columns.push_back({.name = dropped.name, .type = dropped.type});
    source.missing_values.resize(source.columns.size());
    // Only a row that has the column can differ from its missing value.
    std::string test = fmt::format("WHERE {} IS NOT NULL LIMIT 1", format_name(dropped.name));
    if (!co_await run_on_table(session, source, "SELECT FROM", test)) {
      source.missing_values.back() = Value::from_integer(0);
      test = fmt::format("WHERE {} IS NULL LIMIT 1", format_name(dropped.name));
      if (!co_await run_on_table(session, source, "SELECT FROM", test)) co_return;
    }
    changed.columns.push_back(dropped);
  }
}

}  // namespace tessera
