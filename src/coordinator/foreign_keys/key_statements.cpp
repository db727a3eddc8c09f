#include "coordinator/foreign_keys/key_statements.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "coordinator/statement_compiler.h"

namespace tessera {
namespace {

// Lists are padded with NULL to a power of this number, so that a key needs few cached plans.
constexpr size_t kListGrowthFactor = 8;
constexpr size_t kMaxListSize = 4096;
constexpr size_t kMaxParameterCount = 65535;
// Each further attempt needs another concurrent change of a table's definition.
constexpr int kMaxAttemptCount = 8;

// Unlike quote_identifier, it also protects keywords.
std::string quote_name(const std::string& name) {
  return absl::StrCat("\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}), "\"");
}

std::string quote_table(const RelationDescriptor& table) {
  return absl::StrCat(quote_name(table.schema), ".", quote_name(table.name));
}

// A single value is a list of parameters, and several are the rows of `keys`.
std::string format_operand(size_t column_index, size_t value_count) {
  return value_count == 1 ? fmt::format("${}", column_index + 1)
                          : fmt::format("keys.c{}", column_index);
}

std::string format_match(const RelationDescriptor& table, std::span<const uint32_t> columns,
                         size_t value_count, std::string_view comparison = "=") {
  std::vector<std::string> conditions;
  for (const uint32_t column : columns) {
    conditions.push_back(fmt::format("target.{} {} {}", quote_name(table.columns[column].name),
                                     comparison, format_operand(conditions.size(), value_count)));
  }
  return absl::StrJoin(conditions, " AND ");
}

bool has_columns(const DescriptorPtr& table, std::span<const uint32_t> columns) {
  return table && std::ranges::max(columns) < table->columns.size();
}

SqlError make_changed_table_error(const ForeignKey& key) {
  return SqlError(SqlState::kSerializationFailure,
                  R"(could not enforce foreign key "{}" due to a concurrent change of its tables)",
                  key.name)
      .with_hint("The transaction did not commit and can be retried.");
}

Task<PreparedStatementPtr> compile_text(SessionContext& session, const std::string& text,
                                        std::vector<DataType> parameter_types) {
  std::vector<uint32_t> type_oids;
  type_oids.reserve(parameter_types.size());
  for (const DataType& type : parameter_types) type_oids.push_back(static_cast<uint32_t>(type.id));
  const PlanCache::Key cache_key{text, type_oids};
  StatementCompiler compiler(session);
  if (PreparedStatementPtr cached = compiler.find_cached_statement(cache_key)) co_return cached;
  const std::shared_ptr<const ParsedText> source = co_await compiler.parse_text(text);
  co_return co_await compiler.compile_statement(source, source->statements.data(),
                                                std::move(parameter_types),
                                                ParameterPolicy::kDeclaredOnly, &cache_key);
}

Task<std::vector<Row>> read_all_rows(std::unique_ptr<StatementExecution> execution) {
  std::vector<Row> rows;
  RowBatch batch;
  for (bool has_more = true; has_more;) {
    has_more = co_await execution->read_rows(batch, kNoRowLimit);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      rows.emplace_back(batch.get_row(index).begin(), batch.get_row(index).end());
    }
  }
  co_return rows;
}

}  // namespace

KeyStatements::KeyStatements(SessionContext& session, QualifiedName table, const ForeignKey& key,
                             std::vector<DataType> value_types)
    : session_(session),
      table_name_(std::move(table)),
      key_(key),
      value_types_(std::move(value_types)) {
  for (DataType& type : value_types_) type = type.id;
}

size_t KeyStatements::get_max_value_count() const {
  return value_types_.size() * kMaxListSize <= kMaxParameterCount
             ? kMaxListSize
             : kMaxListSize / kListGrowthFactor;
}

Task<std::vector<Row>> KeyStatements::lock_referenced_rows(std::span<const Row> values,
                                                           IsolationLevel level) {
  const std::vector<size_t> found = co_await run_for_values(Kind::kLockReferenced, values, level);
  std::vector<bool> is_found(values.size());
  for (const size_t index : found) is_found[index] = true;
  std::vector<Row> missing;
  for (size_t index = 0; index < values.size(); ++index) {
    if (!is_found[index]) missing.push_back(values[index]);
  }
  co_return missing;
}

Task<const Row*> KeyStatements::find_referenced_value(std::span<const Row> values) {
  const std::vector<size_t> found =
      co_await run_for_values(Kind::kFindReferencing, values, IsolationLevel::kReadCommitted);
  co_return found.empty() ? nullptr : &values[found.front()];
}

Task<const Row*> KeyStatements::find_stored_value(std::span<const Row> values) {
  std::vector<size_t> found =
      co_await run_for_values(Kind::kFindReferencing, values, IsolationLevel::kReadCommitted);
  if (!found.empty()) co_return &values[found.front()];
  // Only MATCH FULL reports values with a NULL.
  for (const Row& value : values) {
    if (std::ranges::none_of(value, &Value::is_null)) continue;
    found = co_await run_for_values(Kind::kFindStored, {&value, 1}, IsolationLevel::kReadCommitted);
    if (!found.empty()) co_return &value;
  }
  co_return nullptr;
}

Task<> KeyStatements::run_action(std::span<const Row> values, bool is_update,
                                 bool has_old_snapshot) {
  if (has_old_snapshot) {
    // The first statement fails unless all rows of the snapshot are unchanged.
    const std::vector<size_t> seen =
        co_await run_for_values(Kind::kLockReferencing, values, IsolationLevel::kRepeatableRead);
    const std::vector<size_t> latest =
        co_await run_for_values(Kind::kLockReferencing, values, IsolationLevel::kReadCommitted);
    if (seen.size() != latest.size()) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access due to concurrent update");
    }
  }
  co_await run_for_values(is_update ? Kind::kUpdateAction : Kind::kDeleteAction, values,
                          std::nullopt);
}

Task<> KeyStatements::validate_table() {
  const std::vector<Row> rows =
      co_await run_statement(Kind::kValidate, 0, {}, IsolationLevel::kReadCommitted);
  if (!rows.empty()) throw make_missing_row_error(rows.front());
}

Task<std::vector<size_t>> KeyStatements::run_for_values(Kind kind, std::span<const Row> values,
                                                        std::optional<IsolationLevel> level) {
  std::vector<size_t> indexes;
  for (size_t start = 0; start < values.size(); start += get_max_value_count()) {
    const auto chunk =
        values.subspan(start, std::min(get_max_value_count(), values.size() - start));
    size_t value_count = 1;
    while (value_count < chunk.size()) value_count *= kListGrowthFactor;
    Row parameters;
    parameters.reserve(value_count * value_types_.size());
    for (const Row& value : chunk) parameters.insert(parameters.end(), value.begin(), value.end());
    parameters.resize(value_count * value_types_.size());
    const std::vector<Row> rows =
        co_await run_statement(kind, value_count, std::move(parameters), level);
    for (const Row& row : rows) indexes.push_back(start + row.front().get_integer());
    if (kind == Kind::kFindReferencing && !indexes.empty()) break;
  }
  co_return indexes;
}

// kStalePlan must not escape: the session would run the client's statement again.
Task<std::vector<Row>> KeyStatements::run_statement(Kind kind, size_t value_count, Row parameters,
                                                    std::optional<IsolationLevel> level) {
  std::vector<DataType> parameter_types;
  parameter_types.reserve(parameters.size());
  for (size_t index = 0; index < value_count; ++index) {
    parameter_types.insert(parameter_types.end(), value_types_.begin(), value_types_.end());
  }
  for (int attempt_count = 1; attempt_count <= kMaxAttemptCount; ++attempt_count) {
    co_await load_tables(/*bypasses_cache=*/attempt_count > 1);
    const std::string text = format_statement(kind, value_count);
    std::shared_ptr<const StatementPlan> plan;
    try {
      plan = (co_await compile_text(session_, text, parameter_types))->compiled->plan;
      co_return co_await read_all_rows(
          session_.transaction.start_plan(plan, parameters, /*is_last_statement=*/false, level));
    } catch (SqlError& error) {
      error.position = 0;
      // The names in `text` can come from an outdated descriptor.
      if (!plan && attempt_count == 1) continue;
      if (error.sqlstate != SqlState::kStalePlan) throw;
    }
    for (const DescriptorPtr& relation : plan->relations) {
      session_.loop.descriptor_cache.invalidate_descriptor(relation);
    }
    if (!session_.transaction.get_distributed_transaction().can_retry_statement()) break;
  }
  throw make_changed_table_error(key_);
}

Task<> KeyStatements::load_tables(bool bypasses_cache) {
  using Source = SessionCatalog::Source;
  SessionCatalog& catalog = session_.catalog;
  for (const Source source : {Source::kCache, Source::kCatalog}) {
    if (source == Source::kCache && bypasses_cache) continue;
    table_ = co_await catalog.find_entry(catalog.make_key(table_name_), source);
    referenced_table_ =
        co_await catalog.find_entry(catalog.make_key(key_.referenced_table), source);
    if (has_columns(table_, key_.columns) &&
        has_columns(referenced_table_, key_.referenced_columns))
      co_return;
  }
  throw make_changed_table_error(key_);
}

std::string KeyStatements::format_value_list(size_t value_count) const {
  std::string text = "(VALUES ";
  size_t parameter_number = 0;
  for (size_t row_index = 0; row_index < value_count; ++row_index) {
    absl::StrAppend(&text, row_index == 0 ? "(" : ",(", row_index);
    for (size_t index = 0; index < value_types_.size(); ++index) {
      absl::StrAppend(&text, ",$", ++parameter_number);
    }
    text += ')';
  }
  text += ") AS keys (ordinal";
  for (size_t index = 0; index < value_types_.size(); ++index) absl::StrAppend(&text, ", c", index);
  return text + ")";
}

std::string KeyStatements::format_statement(Kind kind, size_t value_count) const {
  if (kind == Kind::kValidate) return format_validation();
  if (kind == Kind::kDeleteAction || kind == Kind::kUpdateAction) {
    return format_action(kind == Kind::kUpdateAction, value_count);
  }
  const bool is_referenced = kind == Kind::kLockReferenced;
  const RelationDescriptor& table = is_referenced ? *referenced_table_ : *table_;
  return fmt::format(
      "SELECT {} {} AS target WHERE {} {} OF target",
      value_count == 1 ? "0 FROM" : "ordinal FROM " + format_value_list(value_count) + ",",
      quote_table(table),
      format_match(table, is_referenced ? key_.referenced_columns : key_.columns, value_count,
                   kind == Kind::kFindStored ? "IS NOT DISTINCT FROM" : "="),
      is_referenced                    ? "FOR KEY SHARE"
      : kind == Kind::kLockReferencing ? "FOR NO KEY UPDATE"
                                       : "LIMIT 1 FOR KEY SHARE");
}

std::string KeyStatements::format_action(bool is_update, size_t value_count) const {
  using enum ReferentialAction;
  const ReferentialAction action = is_update ? key_.on_update : key_.on_delete;
  const auto format_clauses = [&](std::string_view list_keyword) {
    return fmt::format(
        "{} WHERE {}",
        value_count == 1 ? "" : fmt::format("{} {}", list_keyword, format_value_list(value_count)),
        format_match(*table_, key_.columns, value_count));
  };
  if (action == kCascade && !is_update) {
    return fmt::format("DELETE FROM {} AS target {}", quote_table(*table_),
                       format_clauses("USING"));
  }
  std::vector<std::string> assignments;
  for (const uint32_t column :
       is_update || key_.delete_set_columns.empty() ? key_.columns : key_.delete_set_columns) {
    assignments.push_back(fmt::format(
        "{} = {}", quote_name(table_->columns[column].name),
        action == kCascade   ? format_operand(key_.columns.size() + assignments.size(), value_count)
        : action == kSetNull ? "NULL"
                             : "DEFAULT"));
  }
  return fmt::format("UPDATE {} AS target SET {} {}", quote_table(*table_),
                     absl::StrJoin(assignments, ", "), format_clauses("FROM"));
}

std::string KeyStatements::format_validation() const {
  std::vector<std::string> columns;
  std::vector<std::string> matches;
  for (size_t index = 0; index < key_.columns.size(); ++index) {
    columns.push_back("source." + quote_name(table_->columns[key_.columns[index]].name));
    matches.push_back(
        fmt::format("target.{} = {}",
                    quote_name(referenced_table_->columns[key_.referenced_columns[index]].name),
                    columns.back()));
  }
  return fmt::format(
      "SELECT {} FROM {} AS source WHERE ({} IS NOT NULL) AND NOT EXISTS (SELECT FROM {} AS target "
      "WHERE {}) LIMIT 1",
      absl::StrJoin(columns, ", "), quote_table(*table_),
      absl::StrJoin(columns, key_.is_match_full ? " IS NOT NULL OR " : " IS NOT NULL AND "),
      quote_table(*referenced_table_), absl::StrJoin(matches, " AND "));
}

std::string KeyStatements::format_key(const RelationDescriptor& relation,
                                      std::span<const uint32_t> columns, const Row& value) const {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (size_t index = 0; index < columns.size(); ++index) {
    const ColumnDescriptor& column = relation.columns[columns[index]];
    names.push_back(column.name);
    texts.push_back(value[index].is_null()
                        ? "null"
                        : format_value(value[index], column.type.id,
                                       session_.transaction.get_format_context()));
  }
  return fmt::format("Key ({})=({})", absl::StrJoin(names, ", "), absl::StrJoin(texts, ", "));
}

SqlError KeyStatements::make_missing_row_error(const Row& value) const {
  SqlError error(SqlState::kForeignKeyViolation,
                 R"(insert or update on table "{}" violates foreign key constraint "{}")",
                 table_->name, key_.name);
  error.detail =
      std::ranges::any_of(value, &Value::is_null)
          ? "MATCH FULL does not allow mixing of null and nonnull key values."
          : fmt::format(R"({} is not present in table "{}".)",
                        format_key(*table_, key_.columns, value), referenced_table_->name);
  error.table_name = table_->name;
  error.constraint_name = key_.name;
  return error;
}

SqlError KeyStatements::make_referenced_row_error(const Row& value) const {
  SqlError error(
      SqlState::kForeignKeyViolation,
      R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
      referenced_table_->name, key_.name, table_->name);
  error.detail =
      fmt::format(R"({} is still referenced from table "{}".)",
                  format_key(*referenced_table_, key_.referenced_columns, value), table_->name);
  error.table_name = table_->name;
  error.constraint_name = key_.name;
  return error;
}

}  // namespace tessera
