#include "sql/executor/dml/constraints.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "catalog/table_indexes.h"
#include "sql/executor/partition_routing.h"
#include "sql/plan/shard_access.h"
#include "sql/plan/stored_text.h"
#include "types/key_codec.h"
#include "types/utf8.h"

namespace tessera {

namespace {

// PostgreSQL truncates each value in the description of a failing row to this many bytes.
constexpr size_t kMaxDescribedValueSize = 64;

SqlError describe_failing_row(SqlError error, const RelationDescriptor& relation,
                              std::span<const Value> row, const FormatContext& context) {
  std::vector<std::string> texts;
  for (size_t index = 0; index < row.size(); ++index) {
    if (relation.columns[index].is_dropped) continue;
    std::string text = format_value(row[index], relation.columns[index].type.id, context);
    if (text.size() > kMaxDescribedValueSize) {
      size_t size = kMaxDescribedValueSize;
      while (is_continuation_byte(text[size])) --size;
      text = text.substr(0, size) + "...";
    }
    texts.push_back(std::move(text));
  }
  error.detail = fmt::format("Failing row contains ({}).", absl::StrJoin(texts, ", "));
  error.schema_name = relation.schema;
  error.table_name = relation.name;
  return error;
}

// `partition` can be null.
bool is_not_null_in_leaf(const Partitioning& partitioning, const Partition* partition,
                         uint32_t column_index) {
  for (; partition != nullptr; partition = partitioning.find_partition(partition->parent_oid)) {
    if (std::ranges::count(partition->not_null_columns, column_index) > 0) return true;
  }
  return false;
}

std::string quote_column_name(const std::string& name) {
  const bool is_plain = !absl::ascii_isdigit(name[0]) && std::ranges::all_of(name, [](char byte) {
    return absl::ascii_islower(byte) || absl::ascii_isdigit(byte) || byte == '_';
  });
  return is_plain ? name : fmt::format("\"{}\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
}

}  // namespace

void check_row_constraints(const RelationDescriptor& relation,
                           std::span<const ExpressionPtr> check_constraints,
                           std::span<const Value> row, EvaluationContext& context) {
  const Partitioning& partitioning = relation.partitioning;
  const Partition* leaf = partitioning ? find_row_leaf(relation, row) : nullptr;
  if (partitioning && leaf == nullptr)
    throw describe_failing_row(make_routing_error(relation, row), relation, row, context.functions);
  const size_t constraint_count = relation.check_constraints.size();
  for (const ExpressionPtr& policy_check : check_constraints.subspan(constraint_count))
    evaluate_expression(*policy_check, row, context);
  for (size_t index = 0; index < row.size(); ++index) {
    const ColumnDescriptor& column = relation.columns[index];
    if (!row[index].is_null() ||
        !(column.is_not_null || is_not_null_in_leaf(partitioning, leaf, index)))
      continue;
    SqlError error(SqlState::kNotNullViolation,
                   R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                   column.name, relation.name);
    error.column_name = column.name;
    throw describe_failing_row(std::move(error), relation, row, context.functions);
  }
  for (size_t index = 0; index < constraint_count; ++index) {
    if (leaf != nullptr &&
        !partitioning.is_within(leaf->oid, relation.check_constraints[index].partition_oid))
      continue;
    const Value result = evaluate_expression(*check_constraints[index], row, context);
    if (result.is_null() || result.get_bool()) continue;
    const std::string& name = relation.check_constraints[index].name;
    SqlError error(SqlState::kCheckViolation,
                   R"(new row for relation "{}" violates check constraint "{}")", relation.name,
                   name);
    error.constraint_name = name;
    throw describe_failing_row(std::move(error), relation, row, context.functions);
  }
}

void encode_primary_key(const RelationDescriptor& relation, std::span<const Value> row,
                        std::string& key) {
  key.clear();
  if (relation.partitioning)
    key = encode_storage_number(relation.partitioning.route_row(row).storage_number);
  for (const uint32_t index : relation.primary_key) append_key_value(row[index], key);
}

void encode_updated_key(const RelationDescriptor& relation, std::span<const Value> row,
                        std::string_view old_key, std::string& key) {
  encode_primary_key(relation, row, key);
  if (relation.primary_key.empty()) key += old_key.substr(key.size());
}

SqlError make_duplicate_key_error(const RelationDescriptor& relation, std::span<const Value> row,
                                  const FormatContext& context) {
  std::vector<std::string> texts;
  for (const uint32_t index : relation.primary_key) {
    texts.push_back(format_value(row[index], relation.columns[index].type.id, context));
  }
  return make_duplicate_key_error(relation, make_primary_key_index(relation), texts);
}

SqlError make_duplicate_key_error(const RelationDescriptor& relation, const IndexDescriptor& index,
                                  std::span<const std::string> texts) {
  std::vector<std::string> names;
  for (const IndexKey& key : index.keys) {
    names.push_back(key.column ? quote_column_name(relation.columns[*key.column].name)
                               : expand_stored_text(relation, key.expression));
  }
  SqlError error(SqlState::kUniqueViolation,
                 "duplicate key value violates unique constraint \"{}\"", index.name);
  error.detail = fmt::format("Key ({})=({}) already exists.", absl::StrJoin(names, ", "),
                             absl::StrJoin(texts, ", "));
  if (index.is_exclusion) {
    error = SqlError(SqlState::kExclusionViolation,
                     R"(conflicting key value violates exclusion constraint "{}")", index.name);
    error.detail = fmt::format("Key ({})=({}) conflicts with an existing key.",
                               absl::StrJoin(names, ", "), absl::StrJoin(texts, ", "));
  }
  error.schema_name = relation.schema;
  error.table_name = relation.name;
  error.constraint_name = index.name;
  return error;
}

SqlError make_triggered_change_error(std::string_view action) {
  return SqlError(
             SqlState::kTriggeredDataChangeViolation,
             "tuple to be {} was already modified by an operation triggered by the current command",
             action)
      .with_hint(
          "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to "
          "other rows.");
}

}  // namespace tessera
