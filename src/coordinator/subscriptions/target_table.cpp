#include "coordinator/subscriptions/target_table.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "sql/functions/quoting.h"
#include "sql/parser/comments.h"
#include "types/byte_order.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr size_t kMaxDescribedValueSize = 64;

std::string encode_text_array(std::span<const RowImage* const> rows, uint32_t column_index,
                              absl::FunctionRef<std::string(const std::string&)> convert_text) {
  std::string bytes;
  // The dimension count, the flag for NULLs, the element type, the length and the lower bound.
  for (const size_t number :
       {size_t{1}, size_t{1}, size_t{get_type_oid(TypeId::kText)}, rows.size(), size_t{1}})
    append_big_endian(number, 4, bytes);
  for (const RowImage* row : rows) {
    const SourceValue& value = *(*row)[column_index];
    if (value.kind == SourceValue::Kind::kUnchanged) {
      throw SqlError(SqlState::kProtocolViolation,
                     "the publisher has not sent the value of column {}", column_index + 1);
    }
    if (value.kind == SourceValue::Kind::kNull) {
      append_big_endian(UINT32_MAX, 4, bytes);
      continue;
    }
    const std::string text = convert_text(value.text);
    append_big_endian(text.size(), 4, bytes);
    bytes += text;
  }
  return bytes;
}

std::string abbreviate_source_value(const SourceValue& value) {
  if (value.kind != SourceValue::Kind::kText) return "null";
  size_t size = std::min(value.text.size(), kMaxDescribedValueSize);
  while (size > 0 && size < value.text.size() && is_continuation_byte(value.text[size])) --size;
  return value.text.substr(0, size) + (size < value.text.size() ? "..." : "");
}

}  // namespace

// Collects the parameters of a statement, which it reads as the relation "source".
class TargetTable::StatementBuilder {
 public:
  explicit StatementBuilder(const TargetTable& target) : target_(target) {}

  // These return the expression for the value in each of `rows`: to assign it, or to compare it
  // with a stored one.
  std::string add_column(std::span<const RowImage* const> rows, uint32_t index) {
    return add_parameter(encode_text_array(rows, index, std::identity()), index);
  }
  std::string add_identity_column(std::span<const RowImage* const> rows, uint32_t index) {
    const auto convert_text = [&](const std::string& text) {
      return target_.convert_to_stored_text(text, index);
    };
    return add_parameter(encode_text_array(rows, index, convert_text), index);
  }
  // Its column "ordinal" counts from 1.
  [[nodiscard]] std::string format_source() const {
    return fmt::format("(SELECT generate_subscripts($1::text[], 1) AS ordinal, {}) AS source",
                       absl::StrJoin(outputs_, ", "));
  }

  std::vector<std::string> parameters;

 private:
  std::string add_parameter(std::string array, uint32_t index) {
    parameters.push_back(std::move(array));
    outputs_.push_back(fmt::format("unnest(${0}::text[])::{1} AS value{0}", parameters.size(),
                                   target_.type_names_[index]));
    return fmt::format("source.value{}", parameters.size());
  }

  const TargetTable& target_;
  std::vector<std::string> outputs_;
};

Task<std::unique_ptr<TargetTable>> TargetTable::map_columns(ApplySession& session,
                                                            SourceRelationPtr source,
                                                            DescriptorPtr table) {
  auto target = std::make_unique<TargetTable>(session, source, table);
  std::vector<std::string> type_queries;
  for (const std::string& name : source->column_names) {
    const std::optional<uint32_t> index = table->find_column(name);
    if (!index || table->columns[*index].is_generated) {
      throw SqlError(
          SqlState::kObjectNotInPrerequisiteState,
          R"(logical replication target relation "{}.{}" is missing replicated column: "{}")",
          table->schema, table->name, name);
    }
    target->column_indexes_.push_back(*index);
    // Without its modifier, because only an assignment refuses a value that is too long.
    type_queries.push_back(
        fmt::format("format_type({}, -1)", get_type_oid(table->columns[*index].type.id)));
  }
  ApplySession::Rows rows =
      co_await session.run_statement("SELECT " + absl::StrJoin(type_queries, ", "));
  target->type_names_ = std::move(rows.at(0));
  if (!source->has_full_identity) {
    target->key_columns_ = source->identity_columns;
    co_return target;
  }
  for (const uint32_t index : source->identity_columns) {
    if (std::ranges::count(table->primary_key, target->column_indexes_[index]) > 0)
      target->key_columns_.push_back(index);
  }
  if (target->key_columns_.size() != table->primary_key.size()) target->key_columns_.clear();
  co_return target;
}

bool TargetTable::has_replica_triggers() const {
  return std::ranges::any_of(table_->triggers, [](const TriggerDescriptor& trigger) {
    return trigger.firing_mode == 'R' || trigger.firing_mode == 'A';
  });
}

bool TargetTable::depends_on_update_order() const {
  return std::ranges::any_of(table_->indexes, &IndexDescriptor::is_unique) ||
         !std::ranges::all_of(table_->primary_key, [&](uint32_t index) {
           return std::ranges::any_of(key_columns_,
                                      [&](uint32_t key) { return column_indexes_[key] == index; });
         });
}

std::string TargetTable::convert_to_stored_text(const std::string& text, uint32_t index) const {
  const DataType type = get_column(index).type;
  if (type.typmod == kNoTypmod) return text;
  const FormatContext context = session_.get_context().transaction.get_format_context();
  return format_value(parse_text_value(text, type, context), type.id, context);
}

bool TargetTable::can_replace_row(const RowImage& row) const {
  const auto is_stored = [](const ColumnDescriptor& column) {
    return !column.is_dropped && !column.is_generated;
  };
  return std::cmp_equal(std::ranges::count_if(table_->columns, is_stored), row.size()) &&
         std::ranges::count(row, SourceValue::Kind::kUnchanged, &SourceValue::kind) == 0;
}

std::string TargetTable::describe_identity(const RowImage& row) const {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const uint32_t index : key_columns_.empty() ? source_->identity_columns : key_columns_) {
    names.push_back(source_->column_names[index]);
    values.push_back(abbreviate_source_value(*row[index]));
  }
  return fmt::format("({})=({})", absl::StrJoin(names, ", "), absl::StrJoin(values, ", "));
}

Task<ApplySession::Rows> TargetTable::run_statement(std::string text, StatementBuilder& builder,
                                                    std::string_view command,
                                                    std::span<const RowImage* const> rows) {
  try {
    co_return co_await session_.run_statement(std::move(text), std::move(builder.parameters));
  } catch (SqlError& error) {
    error.context = fmt::format("{} of table {}", command, name_);
    if (rows.size() == 1 && !source_->identity_columns.empty())
      error.context += " with key " + describe_identity(*rows[0]);
    throw;
  }
}

Task<> TargetTable::insert_rows(std::span<const RowImage* const> rows) {
  if (rows.empty()) co_return;
  if (column_indexes_.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "replicating table {}, which has no columns, is not supported", name_);
  }
  StatementBuilder builder(*this);
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (uint32_t index = 0; index < column_indexes_.size(); ++index) {
    names.push_back(quote_identifier(get_column(index).name));
    values.push_back(builder.add_column(rows, index));
  }
  std::string text =
      fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM {}", name_,
                  absl::StrJoin(names, ", "), absl::StrJoin(values, ", "), builder.format_source());
  co_await run_statement(std::move(text), builder, "INSERT", rows);
}

Task<> TargetTable::require_rows(std::string text, StatementBuilder& builder,
                                 std::string_view command, std::span<const RowImage* const> rows) {
  std::vector<bool> is_found(rows.size());
  for (const auto& row : co_await run_statement(std::move(text), builder, command, rows))
    is_found.at(std::stoul(row.at(0)) - 1) = true;
  const auto missing = std::ranges::find(is_found, false);
  if (missing == is_found.end()) co_return;
  throw SqlError(SqlState::kNoDataFound, "table {} does not have the row to {}", name_,
                 absl::AsciiStrToLower(std::string(command)))
      .with_detail(
          fmt::format("Key {} is missing.", describe_identity(*rows[missing - is_found.begin()])));
}

std::string TargetTable::format_identity_condition(std::span<const RowImage* const> rows,
                                                   StatementBuilder& builder) const {
  if (source_->identity_columns.empty())
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "the publisher has sent no replica identity for table {}", name_);
  if (key_columns_.empty()) {
    // The source needs a column.
    builder.add_column(rows, source_->identity_columns[0]);
    return absl::StrJoin(make_whole_row_conditions(*rows[0]), " AND ");
  }
  std::vector<std::string> conditions;
  conditions.reserve(key_columns_.size());
  for (const uint32_t index : key_columns_)
    conditions.push_back(fmt::format("target.{} = {}", quote_identifier(get_column(index).name),
                                     builder.add_identity_column(rows, index)));
  return absl::StrJoin(conditions, " AND ");
}

Task<> TargetTable::change_rows(std::span<const RowImage* const> old_rows,
                                std::span<const RowImage* const> new_rows) {
  if (old_rows.empty()) co_return;
  const std::string_view command = new_rows.empty() ? "DELETE" : "UPDATE";
  StatementBuilder builder(*this);
  const std::string condition = format_identity_condition(old_rows, builder);
  std::vector<std::string> assignments;
  for (uint32_t index = 0; !new_rows.empty() && index < column_indexes_.size(); ++index) {
    const SourceValue* value = (*new_rows[0])[index];
    const bool is_key = std::ranges::count(key_columns_, index) > 0;
    if (value->kind == SourceValue::Kind::kUnchanged ||
        (is_key && *value == *(*old_rows[0])[index] && !has_replica_triggers()))
      continue;
    assignments.push_back(fmt::format("{} = {}", quote_identifier(get_column(index).name),
                                      builder.add_column(new_rows, index)));
  }
  const bool has_effect = new_rows.empty() || !assignments.empty();
  // RETURNING omits a row that a trigger skips, which is no conflict.
  const bool needs_lookup = !has_effect || has_replica_triggers();
  if (needs_lookup) {
    StatementBuilder lookup(*this);
    const std::string lookup_condition = format_identity_condition(old_rows, lookup);
    co_await require_rows(fmt::format("SELECT source.ordinal FROM {} AS target, {} WHERE {}", name_,
                                      lookup.format_source(), lookup_condition),
                          lookup, command, old_rows);
  }
  if (!has_effect) co_return;
  std::string text = fmt::format(
      "{} {} WHERE {} RETURNING source.ordinal",
      new_rows.empty() ? fmt::format("DELETE FROM {} AS target USING", name_)
                       : fmt::format("UPDATE {} {} AS target SET {} FROM", kOverridingComment,
                                     name_, absl::StrJoin(assignments, ", ")),
      builder.format_source(), condition);
  if (needs_lookup) {
    co_await run_statement(std::move(text), builder, command, old_rows);
  } else {
    co_await require_rows(std::move(text), builder, command, old_rows);
  }
}

// Not every type has an equality, and equal values can differ, as 1.0 and 1.00 do. So it compares
// texts, and the distribution value only selects the shard.
std::vector<std::string> TargetTable::make_whole_row_conditions(const RowImage& row) const {
  std::vector<std::string> conditions;
  std::string shard_condition = "true";
  for (const uint32_t index : source_->identity_columns) {
    const std::string column = "target." + quote_identifier(get_column(index).name);
    if (row[index]->kind == SourceValue::Kind::kNull) {
      conditions.push_back(column + "::text IS NULL");
      continue;
    }
    if (row[index]->kind == SourceValue::Kind::kUnchanged) continue;
    const std::string value =
        fmt::format("{}::{}", quote_literal(convert_to_stored_text(row[index]->text, index)),
                    type_names_[index]);
    conditions.push_back(fmt::format("{}::text = {}::text", column, value));
    if (table_->is_hash_distributed() &&
        table_->placement.distribution_column == column_indexes_[index])
      shard_condition = fmt::format("{} = {}", column, value);
  }
  conditions.push_back(shard_condition);
  return {shard_condition,
          fmt::format("target.ctid = (SELECT target.ctid FROM {} AS target WHERE {} LIMIT 1)",
                      name_, absl::StrJoin(conditions, " AND "))};
}

Task<> TargetTable::change_row(const RowImage& old_row, const RowImage* new_row) {
  const RowImage* const old_rows[] = {&old_row};
  co_await change_rows(old_rows, {&new_row, new_row != nullptr ? size_t{1} : 0});
}

}  // namespace tessera
