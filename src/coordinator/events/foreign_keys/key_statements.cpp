#include "coordinator/events/foreign_keys/key_statements.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/events/foreign_keys/key_definition.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/schema/locks/target_locks.h"
#include "sql/executor/execution_context.h"
#include "sql/functions/quoting.h"
#include "types/array.h"

namespace tessera {
namespace {

constexpr size_t kMaxChunkValueCount = 65536;
constexpr size_t kMaxChunkByteCount = size_t{4} << 20;
// Each further compilation needs a lock wait or another concurrent change of a table's definition.
constexpr int kMaxCompilationCount = 12;
constexpr uint32_t kFirstCommandId = 1;

std::string quote_table(const RelationDescriptor& table) {
  return absl::StrCat(quote_identifier(table.schema), ".", quote_identifier(table.name));
}

std::string quote_column(const RelationDescriptor& table, uint32_t index) {
  return quote_identifier(table.columns[index].name);
}

// Returns one array for each column of `values`.
Row transpose_values(std::span<const Row> values) {
  Row arrays;
  for (size_t index = 0; index < values.front().size(); ++index) {
    ArrayBuilder array;
    for (const Row& value : values) array.append_element(value[index]);
    arrays.push_back(array.build_array());
  }
  return arrays;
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
  StatementCompiler compiler(session, /*bypasses_row_security=*/true);
  if (PreparedStatementPtr cached = compiler.find_cached_statement(cache_key)) co_return cached;
  const std::shared_ptr<const ParsedText> source = co_await compiler.parse_text(text);
  co_return co_await compiler.compile_statement(source, source->statements.data(),
                                                std::move(parameter_types),
                                                ParameterPolicy::kDeclaredOnly, &cache_key);
}

}  // namespace

std::vector<uint32_t> list_row_lookup_columns(const RelationDescriptor& table,
                                              const ForeignKey& key) {
  std::vector<uint32_t> columns = table.primary_key;
  if (!columns.empty()) {
    columns.insert(columns.end(), key.columns.begin(), key.columns.end());
    return columns;
  }
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    if (!table.columns[index].is_dropped) columns.push_back(index);
  }
  return columns;
}

KeyStatements::KeyStatements(SessionContext& session, uint32_t table_oid, const ForeignKey& key,
                             std::vector<DataType> value_types)
    : session_(session), table_oid_(table_oid), key_(key), value_types_(std::move(value_types)) {
  for (DataType& type : value_types_) type = type.id;
}

size_t KeyStatements::get_chunk_size(std::span<const Row> values) const {
  // There are no arrays of arrays, and unnest would expand a record into its fields.
  if (std::ranges::any_of(value_types_, is_array_type, &DataType::id) ||
      std::ranges::any_of(value_types_, is_record_type, &DataType::id))
    return 1;
  size_t value_count = 0;
  for (size_t byte_count = 0; value_count < std::min(values.size(), kMaxChunkValueCount) &&
                              byte_count < kMaxChunkByteCount;
       ++value_count) {
    byte_count += get_row_memory_size(values[value_count]);
  }
  return value_count;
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

Task<std::shared_ptr<const StatementPlan>> KeyStatements::plan_lock_attempt() {
  co_await load_tables(/*bypasses_cache=*/false);
  // Only run_statement waits for table locks.
  if (session_.access_share_locks.is_announced_by_other(make_writer_oid(referenced_table_->oid)))
    co_return nullptr;
  const std::string text = format_statement(Kind::kLockReferenced, Form::kSingle) + " SKIP LOCKED";
  std::shared_ptr<const StatementPlan> plan;
  try {
    const auto compiled = (co_await compile_text(session_, text, value_types_))->compiled;
    if (!are_loaded_versions(compiled->plan->relations)) co_return nullptr;
    plan = compiled->plan;
  } catch (const SqlError& error) {
    if (!is_compilation_error(error)) throw;
    // run_statement handles or reports the error.
    co_return nullptr;
  }
  if (plan->has_several_cursors || !is_single_shard_scan(*plan->scans.at(0))) co_return nullptr;
  co_await session_.access_share_locks.lock_tables(plan->relations);
  co_return plan;
}

Task<const Row*> KeyStatements::find_referenced_value(std::span<const Row> values,
                                                      IsolationLevel level) {
  const std::vector<size_t> found = co_await run_for_values(Kind::kFindReferencing, values, level);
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

Task<bool> KeyStatements::has_written_row(const Row& value) {
  if (std::ranges::any_of(value, &Value::is_null))
    co_return co_await find_stored_value({&value, 1}) != nullptr;
  co_return co_await has_row_written_since(value, kFirstCommandId);
}

Task<bool> KeyStatements::has_row_written_since(const Row& value, uint32_t command_id) {
  const std::vector<size_t> all =
      co_await run_for_values(Kind::kLockReferencing, {&value, 1}, IsolationLevel::kReadCommitted);
  if (all.empty()) co_return false;
  // The rows that a rewrite has loaded do not tell which transaction wrote them.
  if (command_id == kFirstCommandId && session_.catalog.has_created_relation(table_->id))
    co_return true;
  const std::vector<size_t> unwritten = co_await run_for_values(
      Kind::kLockReferencing, {&value, 1}, IsolationLevel::kReadCommitted, command_id);
  co_return unwritten.size() < all.size();
}

Task<bool> KeyStatements::has_unchanged_row(std::span<const Row> values, uint32_t command_id) {
  const std::vector<size_t> found = co_await run_for_values(
      Kind::kFindReferencing, values, IsolationLevel::kReadCommitted, command_id);
  co_return !found.empty();
}

Task<bool> KeyStatements::has_row(const Row& lookup_values) {
  const std::vector<Row> rows = co_await run_statement(Kind::kFindRow, Form::kSingle, lookup_values,
                                                       IsolationLevel::kReadCommitted);
  co_return !rows.empty();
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
      co_await run_statement(Kind::kValidate, Form::kSingle, {}, IsolationLevel::kReadCommitted);
  if (!rows.empty()) throw make_missing_row_error(rows.front());
}

Task<std::vector<size_t>> KeyStatements::run_for_values(Kind kind, std::span<const Row> values,
                                                        std::optional<IsolationLevel> level,
                                                        std::optional<uint32_t> command_id) {
  std::vector<size_t> indexes;
  for (size_t start = 0; start < values.size();) {
    const auto chunk = values.subspan(start, get_chunk_size(values.subspan(start)));
    const bool uses_new_value =
        kind == Kind::kUpdateAction && key_.on_update == ReferentialAction::kCascade;
    const Form form = chunk.size() == 1                             ? Form::kSingle
                      : key_.columns.size() == 1 && !uses_new_value ? Form::kSet
                                                                    : Form::kJoin;
    const Row parameters = form == Form::kSingle ? chunk.front() : transpose_values(chunk);
    std::vector<Row> rows = co_await run_statement(kind, form, parameters, level, command_id);
    // A set does not tell which values have rows, unless all or none have. The row count proves the
    // former only for values of the referenced type: another value can equal several rows.
    const bool has_found_all = kind == Kind::kLockReferenced && form == Form::kSet &&
                               rows.size() == chunk.size() &&
                               value_types_[0].id == get_referenced_type(0);
    if (form == Form::kSet && !rows.empty() && !has_found_all && kind != Kind::kLockReferencing) {
      rows = co_await run_statement(kind, Form::kJoin, parameters, level, command_id);
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      indexes.push_back(start + (has_found_all ? index : rows[index].front().get_integer()));
    }
    if (kind == Kind::kFindReferencing && !indexes.empty()) break;
    start += chunk.size();
  }
  co_return indexes;
}

Task<std::vector<Row>> KeyStatements::run_statement(Kind kind, Form form, Row parameters,
                                                    std::optional<IsolationLevel> level,
                                                    std::optional<uint32_t> command_id) {
  int compilation_count = 0;
  const auto lock_plan = [&](TargetLocks& locks) {
    return compile_and_lock(kind, form, locks, compilation_count);
  };
  const SystemStatement statement{
      .lock_plan = lock_plan, .isolation_level = level, .command_id = command_id};
  StatementCompiler compiler(session_);
  Portal portal{.parameters = std::move(parameters)};
  CollectingRowSink sink;
  try {
    co_await execute_statement(session_, compiler, portal, sink, {.system_statement = &statement});
  } catch (SqlError& error) {
    if (error.sqlstate == SqlState::kStalePlan) throw make_changed_table_error(key_);
    error.position = 0;
    throw;
  }
  co_return sink.take_rows();
}

Task<PreparedStatementPtr> KeyStatements::compile_and_lock(Kind kind, Form form, TargetLocks& locks,
                                                           int& compilation_count) {
  std::vector<DataType> parameter_types = value_types_;
  if (form != Form::kSingle) {
    for (DataType& type : parameter_types) type = get_array_type(type.id);
  }
  bool has_failed_to_compile = false;
  while (++compilation_count <= kMaxCompilationCount) {
    const SessionCatalog::Stamp stamp = session_.catalog.get_stamp();
    co_await load_tables(/*bypasses_cache=*/compilation_count > 1);
    const std::string text = format_statement(kind, form);
    PreparedStatementPtr statement;
    try {
      statement = co_await compile_text(session_, text, parameter_types);
    } catch (const SqlError& error) {
      // The names in `text` can come from an outdated descriptor.
      if (std::exchange(has_failed_to_compile, true) || !is_compilation_error(error)) throw;
      continue;
    }
    const CompiledStatement& compiled = *statement->compiled;
    if (are_loaded_versions(compiled.plan->relations) &&
        co_await locks.lock_relations(compiled.plan->relations, compiled.relation_uses, stamp))
      co_return statement;
  }
  throw make_changed_table_error(key_);
}

Task<> KeyStatements::load_tables(bool bypasses_cache) {
  using Source = SessionCatalog::Source;
  SessionCatalog& catalog = session_.catalog;
  for (const Source source : {Source::kCache, Source::kCatalog}) {
    if (source == Source::kCache && bypasses_cache) continue;
    table_ = co_await catalog.find_entry(catalog.make_oid_key(table_oid_), source);
    referenced_table_ =
        co_await catalog.find_entry(catalog.make_oid_key(key_.referenced_table_oid), source);
    if (has_columns(table_, key_.columns) &&
        has_columns(referenced_table_, key_.referenced_columns))
      co_return;
  }
  throw make_changed_table_error(key_);
}

bool KeyStatements::are_loaded_versions(std::span<const DescriptorPtr> relations) const {
  return std::ranges::all_of(relations, [this](const DescriptorPtr& table) {
    return table->kind != RelationKind::kTable || is_same_version(table, table_) ||
           is_same_version(table, referenced_table_);
  });
}

std::string KeyStatements::format_key_table() const {
  std::vector<std::string> parameters;
  std::string columns;
  for (size_t index = 0; index < value_types_.size(); ++index) {
    parameters.push_back(format_operand(index, Form::kSingle));
    absl::StrAppend(&columns, "c", index, ", ");
  }
  return fmt::format("unnest({}) WITH ORDINALITY AS keys ({}ordinal)",
                     absl::StrJoin(parameters, ", "), columns);
}

std::string KeyStatements::format_operand(size_t index, Form form) {
  if (form == Form::kJoin) return fmt::format("keys.c{}", index);
  return fmt::format("${}", index + 1);
}

TypeId KeyStatements::get_referenced_type(size_t index) const {
  return referenced_table_->columns[key_.referenced_columns[index]].type.id;
}

std::string KeyStatements::format_match(const RelationDescriptor& table,
                                        std::span<const uint32_t> columns, Form form,
                                        std::string_view comparison) const {
  std::vector<std::string> conditions;
  for (size_t index = 0; index < columns.size(); ++index) {
    const TypeId referenced_type = get_referenced_type(index);
    std::string operand_cast = format_key_cast(value_types_[index].id, referenced_type);
    if (form == Form::kSet && !operand_cast.empty()) operand_cast += "[]";
    const std::string operand = format_operand(index, form) + operand_cast;
    conditions.push_back(
        fmt::format("target.{}{} {} {}", quote_column(table, columns[index]),
                    format_key_cast(table.columns[columns[index]].type.id, referenced_type),
                    comparison, form == Form::kSet ? fmt::format("ANY ({})", operand) : operand));
  }
  return absl::StrJoin(conditions, " AND ");
}

std::string KeyStatements::format_statement(Kind kind, Form form) const {
  if (kind == Kind::kValidate) return format_validation();
  if (kind == Kind::kFindRow) {
    std::vector<std::string> conditions;
    for (const uint32_t index : list_row_lookup_columns(*table_, key_)) {
      const std::string column = quote_column(*table_, index);
      const std::string operand = format_operand(conditions.size(), form);
      // A column outside of the primary key can be NULL, and its type can lack an equality
      // operator.
      conditions.push_back(
          conditions.size() >= table_->primary_key.size()
              ? fmt::format("{}::text IS NOT DISTINCT FROM {}::text", column, operand)
              : fmt::format("{} = {}", column, operand));
    }
    return fmt::format("SELECT 0 FROM {} WHERE {} LIMIT 1 FOR KEY SHARE", quote_table(*table_),
                       absl::StrJoin(conditions, " AND "));
  }
  if (kind == Kind::kDeleteAction || kind == Kind::kUpdateAction) {
    return format_action(kind == Kind::kUpdateAction, form);
  }
  const bool is_referenced = kind == Kind::kLockReferenced;
  const RelationDescriptor& table = is_referenced ? *referenced_table_ : *table_;
  return fmt::format(
      "SELECT {} {} AS target WHERE {} {} OF target",
      form != Form::kJoin ? "0 FROM" : "keys.ordinal - 1 FROM " + format_key_table() + ",",
      quote_table(table),
      format_match(table, is_referenced ? key_.referenced_columns : key_.columns, form,
                   kind == Kind::kFindStored ? "IS NOT DISTINCT FROM" : "="),
      is_referenced                    ? "FOR KEY SHARE"
      : kind == Kind::kLockReferencing ? "FOR NO KEY UPDATE"
                                       : "LIMIT 1 FOR KEY SHARE");
}

std::string KeyStatements::format_action(bool is_update, Form form) const {
  using enum ReferentialAction;
  const ReferentialAction action = is_update ? key_.on_update : key_.on_delete;
  const auto format_clauses = [&](std::string_view list_keyword) {
    return fmt::format(
        "{} WHERE {}",
        form != Form::kJoin ? "" : fmt::format("{} {}", list_keyword, format_key_table()),
        format_match(*table_, key_.columns, form));
  };
  if (action == kCascade && !is_update) {
    return fmt::format("DELETE FROM {} AS target {}", quote_table(*table_),
                       format_clauses("USING"));
  }
  std::vector<std::string> assignments;
  for (const uint32_t column :
       is_update || key_.delete_set_columns.empty() ? key_.columns : key_.delete_set_columns) {
    assignments.push_back(fmt::format(
        "{} = {}", quote_column(*table_, column),
        action == kCascade   ? format_operand(key_.columns.size() + assignments.size(), form)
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
    columns.push_back("source." + quote_column(*table_, key_.columns[index]));
    matches.push_back(fmt::format(
        "target.{} = {}{}", quote_column(*referenced_table_, key_.referenced_columns[index]),
        columns.back(),
        format_key_cast(table_->columns[key_.columns[index]].type.id, get_referenced_type(index))));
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
  error.schema_name = table_->schema;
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
  error.schema_name = table_->schema;
  error.table_name = table_->name;
  error.constraint_name = key_.name;
  return error;
}

}  // namespace tessera
