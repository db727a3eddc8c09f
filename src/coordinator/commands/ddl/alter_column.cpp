
#include "catalog/publications.h"
#include "coordinator/commands/ddl/drop.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/policy_ddl.h"
#include "coordinator/commands/ddl/row_size_check.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_alteration.h"
#include "coordinator/commands/ddl/trigger_ddl.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/logical/published_subsets.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/binder.h"
#include "sql/binder/collation.h"
#include "sql/binder/index_definition.h"
#include "sql/binder/inverted_key_types.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/table_definition.h"
#include "sql/functions/casts.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"
#include "sql/planner/planner.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

using Generation = ast::ColumnDefinition::Generation;

// Whether every stored value of `source` is also the stored form of the same value of `target`.
bool is_stored_alike(DataType source, DataType target) {
  const auto is_string = [](DataType type) {
    return type.id == TypeId::kText || type.id == TypeId::kVarchar;
  };
  if (source.domain != target.domain && has_domain_constraints(target.domain)) return false;
  if (source == target) return true;
  if (is_string(source) && is_string(target)) {
    return target.typmod < 0 || (source.typmod >= 0 && source.typmod <= target.typmod);
  }
  if (is_integer_type(source.id) && is_integer_type(target.id)) {
    return source.id == TypeId::kInt2 || target.id == TypeId::kInt8;
  }
  return source.id == TypeId::kNumeric && target.id == TypeId::kNumeric && target.typmod < 0;
}

// Whether `expression` is the column itself, or a cast of it that changes no value.
bool is_plain_conversion(const ast::Expression& expression, const std::string& column_name,
                         DataType type, const BindingContext& context) {
  const DataType target = expression.kind == ast::ExpressionKind::kCast
                              ? bind_type(*expression.type, context)
                              : DataType();
  const bool is_cast = target == type && target.domain == type.domain;
  const ast::Expression& operand = is_cast ? expression.arguments[0] : expression;
  return operand.kind == ast::ExpressionKind::kColumn && operand.text == column_name;
}

bool has_expression_on(const IndexDescriptor& index, uint32_t column_index) {
  return mentions_column(index.predicate, column_index) ||
         std::ranges::any_of(index.keys, [&](const IndexKey& key) {
           return mentions_column(key.expression, column_index);
         });
}

bool uses_column(const IndexDescriptor& index, uint32_t column_index) {
  return std::ranges::count(index.included_columns, column_index) > 0 ||
         std::ranges::count(index.keys, std::optional(column_index), &IndexKey::column) > 0 ||
         has_expression_on(index, column_index);
}

// Whether PostgreSQL compares values of `type` as those of another type under `operator_class`.
bool has_foreign_comparison(std::string_view operator_class, TypeId type) {
  if (type == TypeId::kCitext) return !operator_class.starts_with("citext_");
  return (type == TypeId::kText || type == TypeId::kVarchar) &&
         operator_class.starts_with("bpchar_");
}

// Lets the keys over `column_index` use the operator class and collation of `new_type`, if they
// only repeat the defaults of the old type. So does a key with a foreign comparison in an index
// that is not unique, which decides no result.
void clear_default_key_options(RelationDescriptor& table, uint32_t column_index, TypeId new_type) {
  const DataType old_type = table.columns[column_index].type;
  for (IndexDescriptor& index : table.indexes) {
    for (IndexKey& key : index.keys) {
      const bool is_column = key.column == column_index;
      if (!is_column && !mentions_column(key.expression, column_index)) continue;
      // An inverted index stores only a class that is not the default.
      if (!index.is_inverted && (!key.operator_class.ends_with("_pattern_ops") ||
                                 (is_column && !index.is_unique &&
                                  has_foreign_comparison(key.operator_class, new_type)))) {
        key.operator_class.clear();
      }
      if (is_column && !key.collation.empty() &&
          (!is_collatable_type(old_type.id) ||
           bind_collation(key.collation, old_type) == old_type.collation)) {
        key.collation.clear();
      }
    }
  }
}

SqlError make_column_state_error(SqlState sqlstate, const RelationDescriptor& table,
                                 std::string_view column, std::string_view state) {
  return {sqlstate, R"(column "{}" of relation "{}" {})", column, table.name, state};
}

// Keeps the value of `text`, a default of `column`, which is in `table` and is about to get `type`.
void convert_default(const RelationDescriptor& table, const ColumnDescriptor& column,
                     std::string& text, DataType type, const BindingContext& context) {
  if (text.empty() || column.is_generated) return;
  // A literal has had the column's type.
  if (const ast::Expression literal = parse_stored_expression(table, text);
      literal.kind == ast::ExpressionKind::kString) {
    // The modifier of an interval selects the literal's unit.
    if (column.type.id == TypeId::kInterval) {
      text = fmt::format(
          "'{}'", format_value(parse_text_value(literal.text, column.type, {}), column.type.id));
    }
    if (type.id != column.type.id) {
      text = fmt::format("CAST({} AS {})", text, format_stored_type(column.type.id));
    }
  }
  const RelationDescriptor inputs = copy_binding_inputs(table, text);
  StatementState state(context);
  state.stored_table = &inputs;
  try {
    bind_default(state, {.name = column.name, .type = type}, parse_stored_expression(table, text));
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kDatatypeMismatch) throw;
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(default for column "{}" cannot be cast automatically to type {})",
                   column.name, format_type_name(type.id));
  }
}

// Binds and stores the default of a column of `table`, and records what it depends on.
Task<Volatility> store_default(SessionContext& session, const ast::Expression& value,
                               uint32_t column_index, RelationDescriptor& table) {
  Volatility volatility{};
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    volatility = bind_column_default(value, context, column_index, table);
  });
  remove_unused_references(table);
  co_await resolve_relation_placeholders(session, table);
  co_return volatility;
}

}  // namespace

Task<> TableAlteration::add_column(const ast::AlterAction& action) {
  if (table_.find_column(action.name)) {
    SqlError error =
        make_column_state_error(SqlState::kDuplicateColumn, table_, action.name, "already exists");
    if (!action.is_optional) throw error;
    co_return send_skip_notice(session_, std::move(error));
  }
  ast::ColumnDefinition definition = action.column;
  co_await prepare_column_default(session_, table_, table_.columns.size(), definition);
  const BindingContext context = session_.create_binding_context({});
  const uint32_t index = bind_column(definition, context, table_);
  const DataType type = table_.columns[index].type;
  column_constraints_.push_back(&action.constraints);
  Value missing_value;
  if (definition.default_value) {
    const Volatility volatility =
        co_await store_default(session_, *definition.default_value, index, table_);
    if (volatility == Volatility::kVolatile || table_.columns[index].is_generated) {
      needs_rewrite_ = true;
      co_return;
    }
    const ast::ExecuteStatement evaluation{.arguments = {*definition.default_value}};
    std::shared_ptr<const StatementPlan> plan;
    co_await run_binding(
        session_,
        [&](const BindingContext& default_context) {
          plan = plan_execute_arguments(evaluation, {&type, 1}, default_context);
        },
        context.tables);
    const std::optional<Row> row = co_await run_partial_plan(session_, plan, function_snapshot_);
    if (row) missing_value = row->front();
  } else if (is_domain_type(type.domain) &&
             (has_domain_constraints(type.domain) ||
              !get_domain_definition(type.domain).default_expression.empty())) {
    needs_rewrite_ = true;
    co_return;
  }
  if (!missing_value.is_null()) {
    table_.missing_values.resize(index);
    table_.missing_values.push_back(std::move(missing_value));
    co_await check_enlarged_rows(session_, stored_, table_);
  } else if (std::exchange(table_.columns[index].is_not_null, false)) {
    set_not_null(index);
  }
}

Task<> TableAlteration::drop_column(const ast::AlterAction& action) {
  if (action.is_optional && !table_.find_column(action.name)) {
    SqlError notice = make_undefined_column_error(table_, action.name);
    notice.sqlstate = SqlState::kSuccessfulCompletion;
    co_return send_skip_notice(session_, std::move(notice));
  }
  const uint32_t index = get_column_index(action.name);
  if (table_.is_hash_distributed() && table_.placement.distribution_column == index) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(dropping "{}", the distribution column of table "{}", is not supported)",
                   action.name, table_.name)
        .with_hint("Call undistribute_table first.");
  }
  DropCascade cascade(action.is_cascading);
  co_await drop_column_dependents(index, cascade);
  std::erase_if(table_.check_constraints, [&](const CheckConstraint& check) {
    return mentions_column(check.expression, index);
  });
  add_named_type_reference(table_.columns[index].type, table_);
  table_.columns[index] = make_dropped_column(index);
  if (index < table_.missing_values.size()) table_.missing_values[index] = Value();
  std::vector<DescriptorPtr> sequences = co_await lock_owned_sequences(session_, table_, index);
  co_await drop_column_sequences(std::move(sequences), cascade);
  cascade.send_notice(session_);
}

Task<> TableAlteration::drop_column_dependents(uint32_t index, DropCascade& cascade) {
  const std::string name = table_.columns[index].name;
  const std::string object = fmt::format("column {} of {}", name, describe_entry(table_));
  for (const ColumnDescriptor& column : std::vector(table_.columns)) {
    if (!column.is_generated || !mentions_column(column.default_expression, index)) continue;
    cascade.add_dependent(fmt::format("column {} of {}", column.name, describe_entry(table_)),
                          object);
    const ast::AlterAction action{.name = column.name, .is_cascading = true};
    co_await drop_column(action);
  }
  bind_trigger_fields(table_);
  drop_dependent_triggers(
      table_, [&](const auto& trigger) { return trigger_uses_column(trigger, index); }, object,
      cascade);
  co_await drop_column_policies(session_, table_, index, object, cascade);
  co_await drop_column_publications(session_, table_, index, object, cascade);
  std::vector<DescriptorPtr> views = co_await lock_column_views(session_, table_, index);
  if (!views.empty() || !table_.foreign_keys.empty() || !table_.referencing_keys.empty()) {
    co_await store_changes();
    co_await drop_column_foreign_keys(session_, stored_, index, cascade.is_cascading());
    for (const DescriptorPtr& view : views) cascade.add_dependent(describe_entry(*view), object);
    co_await drop_entries(session_, std::move(views), cascade);
    co_await reload_table();
  }
  for (const IndexDescriptor& candidate : std::vector(table_.indexes)) {
    if (!uses_column(candidate, index)) continue;
    if (candidate.is_exclusion && std::ranges::count(candidate.keys, index, &IndexKey::column) == 0)
      cascade.add_dependent("constraint " + candidate.name, object);
    co_await drop_index(candidate.name, cascade.is_cascading());
  }
  if (std::ranges::count(table_.primary_key, index) > 0)
    co_await drop_primary_key(cascade.is_cascading());
}

Task<> TableAlteration::drop_column_sequences(std::vector<DescriptorPtr> sequences,
                                              DropCascade& cascade) {
  if (sequences.empty()) co_return;
  co_await store_changes();
  co_await drop_entries(session_, std::move(sequences), cascade);
  co_await reload_table();
}

Task<> TableAlteration::check_type_change(uint32_t index) {
  bind_trigger_fields(table_);
  if (std::ranges::any_of(table_.triggers, [&](const auto& trigger) {
        return trigger_uses_column(trigger, index);
      })) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cannot alter type of a column used in a trigger definition");
  }
  if (std::ranges::count(retyped_columns_, index) > 0) {
    throw SqlError(SqlState::kFeatureNotSupported, R"(cannot alter type of column "{}" twice)",
                   table_.columns[index].name);
  }
  for (const ColumnDescriptor& other : table_.columns) {
    if (other.is_generated && mentions_column(other.default_expression, index)) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "cannot alter type of a column used by a generated column");
    }
  }
  co_await reject_policy_column(session_, table_, index);
  co_await reject_filtered_column(session_, table_, index);
  const std::vector<DescriptorPtr> views = co_await lock_column_views(session_, table_, index);
  if (views.empty()) co_return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "cannot alter type of a column used by a view or rule")
      .with_detail(fmt::format(R"({} depends on column "{}")", describe_entry(*views.front()),
                               table_.columns[index].name));
}

Task<> TableAlteration::change_column_type(const ast::AlterAction& action) {
  const uint32_t index = get_column_index(action.name);
  ColumnDescriptor& column = table_.columns[index];
  const BindingContext context = session_.create_binding_context({});
  const DataType type = bind_column_type(action.column, context);
  const std::optional<ast::Expression>& conversion = action.column.default_value;
  if (conversion && column.is_generated) {
    throw SqlError(SqlState::kInvalidColumnDefinition,
                   "cannot specify USING when altering type of generated column");
  }
  if (conversion) {
    co_await run_session_computation(
        session_, [&] { validate_conversion(*conversion, type, context, *stored_); });
  } else if (!find_cast(column.type.id, type, CastContext::kAssignment)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(column "{}" cannot be cast automatically to type {})", column.name,
                   format_type_name(type.id))
        .with_hint(fmt::format(R"(You might need to specify "USING {}::{}".)",
                               quote_identifier(column.name), format_type_name(type)));
  }
  co_await check_type_change(index);
  for (IndexDescriptor& other : table_.indexes) {
    for (IndexKey& key : other.keys) {
      if (key.column == index) validate_overlap_type(type.id, key);
      if (other.is_inverted && key.column == index)
        resolve_inverted_class(type.id, other.is_gist, key.operator_class);
    }
  }
  add_named_type_reference(column.type, table_);
  if (type.get_declared_type() != column.type.get_declared_type()) {
    add_explicit_casts(table_, *stored_, index, context);
    clear_default_key_options(table_, index, type.id);
  }
  const bool keeps_values =
      !conversion || is_plain_conversion(*conversion, column.name, type, context);
  // The value of an index expression can depend on the type.
  const bool is_in_index_expression = std::ranges::any_of(
      table_.indexes, [&](const auto& other) { return has_expression_on(other, index); });
  if (!keeps_values || !is_stored_alike(column.type, type) || is_in_index_expression ||
      type.collation != column.type.collation) {
    needs_rewrite_ = true;
    new_values_[index] = conversion ? format_expression(*conversion) : format_name(column.name);
  } else if (type.id != column.type.id) {
    for (const CheckConstraint& check : table_.check_constraints) {
      if (check.is_validated && mentions_column(check.expression, index))
        add_check_test(check, /*is_enforced=*/false);
    }
  }
  for (auto& [key, text] : table_.partition_defaults) {
    if (key.second == index) convert_default(table_, column, text, type, context);
  }
  convert_default(table_, column, column.default_expression, type, context);
  column.type = type;
  column.is_escrow &= is_integer_type(type.id) || type.id == TypeId::kNumeric;
  retyped_columns_.push_back(index);
  if (column.identity == ColumnIdentity::kNone) co_return;
  if (!is_integer_type(type.id)) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "identity column type must be smallint, integer, or bigint");
  }
  const std::vector<ast::Option> options{
      {.name = "as", .value = std::string(get_type_info(type.id).name)}};
  co_await change_column_sequence(session_, table_, index, options);
}

void TableAlteration::validate_retyped_indexes(const BindingContext& context) const {
  // A stored form has the volatility of an inlined body, instead of its function's declared one.
  RelationDescriptor table = table_;
  table.bound_expressions.clear();
  for (const uint32_t column_index : retyped_columns_) {
    if (std::ranges::count(table_.primary_key, column_index) > 0)
      validate_index_expressions(bind_table_index(table, BoundIndex::kPrimaryKey, context));
    for (uint32_t position = 0; position < table_.indexes.size(); ++position) {
      if (uses_column(table_.indexes[position], column_index))
        validate_index_expressions(bind_table_index(table, position, context));
    }
  }
}

Task<> TableAlteration::change_default(const ast::AlterAction& action) {
  const uint32_t index = get_column_index(action.name);
  ColumnDescriptor& column = table_.columns[index];
  if (column.identity != ColumnIdentity::kNone || column.is_generated) {
    throw make_column_state_error(
        SqlState::kSyntaxError, table_, column.name,
        column.is_generated ? "is a generated column" : "is an identity column");
  }
  column.default_expression.clear();
  ast::ColumnDefinition definition = action.column;
  co_await prepare_column_default(session_, table_, index, definition);
  if (!definition.default_value) co_return;
  co_await store_default(session_, *definition.default_value, index, table_);
}

void TableAlteration::set_not_null(uint32_t index) {
  ColumnDescriptor& column = table_.columns[index];
  if (std::exchange(column.is_not_null, true)) return;
  SqlError error = make_column_state_error(SqlState::kNotNullViolation, table_, column.name,
                                           "contains null values");
  error.column_name = column.name;
  // IS NULL also holds for a composite value whose fields are NULL.
  row_tests_.push_back({format_name(column.name) + " IS NOT DISTINCT FROM NULL", std::move(error)});
}

void TableAlteration::drop_not_null(uint32_t index) {
  ColumnDescriptor& column = table_.columns[index];
  if (column.identity != ColumnIdentity::kNone) {
    throw make_column_state_error(SqlState::kSyntaxError, table_, column.name,
                                  "is an identity column");
  }
  if (std::ranges::count(table_.primary_key, index) > 0) {
    throw SqlError(SqlState::kInvalidTableDefinition, R"(column "{}" is in a primary key)",
                   column.name);
  }
  if (std::ranges::count(list_identity_columns(table_), index) > 0) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   R"(column "{}" is in index used as replica identity)", column.name);
  }
  column.is_not_null = false;
}

void TableAlteration::drop_expression(const ast::AlterAction& action) {
  ColumnDescriptor& column = table_.columns[get_column_index(action.name)];
  if (std::exchange(column.is_generated, false)) return column.default_expression.clear();
  SqlError error = make_column_state_error(SqlState::kObjectNotInPrerequisiteState, table_,
                                           column.name, "is not a stored generated column");
  if (!action.is_optional) throw error;
  error.sqlstate = SqlState::kSuccessfulCompletion;
  send_skip_notice(session_, std::move(error));
}

Task<> TableAlteration::add_identity(const ast::AlterAction& action) {
  const uint32_t index = get_column_index(action.name);
  ColumnDescriptor& column = table_.columns[index];
  ast::ColumnDefinition definition = action.column;
  co_await create_column_sequence(session_, table_, index, column.type.id, definition);
  if (!column.is_not_null || !column.default_expression.empty()) {
    throw make_column_state_error(
        SqlState::kObjectNotInPrerequisiteState, table_, column.name,
        !column.is_not_null ? "must be declared NOT NULL before identity can be added"
        : column.identity != ColumnIdentity::kNone ? "is already an identity column"
                                                   : "already has a default value");
  }
  column.identity = convert_identity(definition.generation);
  if (definition.default_value)
    co_await store_default(session_, *definition.default_value, index, table_);
}

Task<> TableAlteration::change_identity(const ast::AlterAction& action) {
  const uint32_t index = get_column_index(action.name);
  ColumnDescriptor& column = table_.columns[index];
  if (column.identity == ColumnIdentity::kNone) {
    SqlError error = make_column_state_error(SqlState::kObjectNotInPrerequisiteState, table_,
                                             column.name, "is not an identity column");
    if (!action.is_optional) throw error;
    error.sqlstate = SqlState::kSuccessfulCompletion;
    co_return send_skip_notice(session_, std::move(error));
  }
  if (action.kind == ast::AlterAction::Kind::kDropIdentity) {
    std::vector<DescriptorPtr> sequences = co_await lock_owned_sequences(session_, table_, index);
    std::erase_if(sequences, [&](const DescriptorPtr& sequence) {
      return !is_identity_sequence(table_, *sequence);
    });
    column.identity = ColumnIdentity::kNone;
    column.default_expression.clear();
    DropCascade cascade(/*is_cascading=*/false);
    co_return co_await drop_column_sequences(std::move(sequences), cascade);
  }
  if (action.column.generation != Generation::kNone) {
    column.identity = convert_identity(action.column.generation);
  }
  if (action.column.sequence_options.empty()) co_return;
  co_await change_column_sequence(session_, table_, index, action.column.sequence_options);
}

}  // namespace tessera
