#include "coordinator/commands/partitions/partition_bounds.h"

#include "catalog/partition_tables.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/catalog/partition_text.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/scope.h"
#include "sql/parser/parser.h"
#include "sql/planner/planner.h"
#include "types/comparison.h"

namespace tessera {
namespace {

constexpr size_t kMaxPartitionKeySize = 32;

// Whether hash_partition_key gives PostgreSQL's result for the type.
bool is_hash_key_type(TypeId type) {
  using enum TypeId;
  constexpr TypeId kTypes[] = {kInt2, kInt4, kInt8,  kText,      kVarchar,
                               kUuid, kDate, kBytea, kTimestamp, kTimestamptz};
  return std::ranges::count(kTypes, type) > 0;
}

Task<Value> evaluate_bound_value(SessionContext& session, const ast::Expression& expression,
                                 DataType type) {
  const ast::ExecuteStatement evaluation{.arguments = {expression}};
  std::vector<DescriptorPtr> types =
      list_type_entries(RelationDescriptor{.columns = {{.type = type}}});
  std::ranges::copy(session.catalog.get_definition_types(), std::back_inserter(types));
  std::shared_ptr<const StatementPlan> plan;
  co_await run_binding(
      session,
      [&](const BindingContext& context) {
        plan = plan_execute_arguments(evaluation, {&type, 1}, context);
      },
      types);
  const std::optional<Row> row = co_await session.transaction.run_plan(plan);
  co_return row ? row->front() : Value();
}

bool is_bound_keyword(const ast::Expression& expression, std::string_view keyword) {
  return expression.kind == ast::ExpressionKind::kColumn && expression.qualifier.empty() &&
         expression.text == keyword;
}

Task<RangeLimit> evaluate_range_limit(SessionContext& session, const RelationDescriptor& parent,
                                      std::span<const ast::Expression> syntax,
                                      std::string_view keyword) {
  const std::vector<uint32_t>& columns = parent.partitioning.get_partition(parent.oid).key_columns;
  if (syntax.size() != columns.size()) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   "{} must specify exactly one value per partitioning column", keyword);
  }
  RangeLimit limit;
  for (size_t index = 0; index < syntax.size(); ++index) {
    limit.is_maximum = is_bound_keyword(syntax[index], "maxvalue");
    if (limit.is_maximum || is_bound_keyword(syntax[index], "minvalue")) {
      for (const ast::Expression& later : syntax.subspan(index)) {
        if (is_bound_keyword(later, syntax[index].text)) continue;
        throw SqlError(SqlState::kDatatypeMismatch, "every bound following {0} must also be {0}",
                       limit.is_maximum ? "MAXVALUE" : "MINVALUE");
      }
      break;
    }
    limit.values.push_back(
        co_await evaluate_bound_value(session, syntax[index], parent.columns[columns[index]].type));
    if (limit.values.back().is_null())
      throw SqlError(SqlState::kInvalidObjectDefinition, "cannot specify NULL in range bound");
  }
  co_return limit;
}

Task<PartitionBound> evaluate_partition_bound(SessionContext& session,
                                              const RelationDescriptor& parent,
                                              const ast::PartitionBound& syntax) {
  const Partition& level = parent.partitioning.get_partition(parent.oid);
  PartitionBound bound{.is_default = syntax.strategy == 0};
  if (bound.is_default && level.strategy != PartitionStrategy::kHash) co_return bound;
  if (syntax.strategy != static_cast<char>(level.strategy)) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   "invalid bound specification for a partition by {}",
                   get_strategy_name(level.strategy));
  }
  if (level.strategy == PartitionStrategy::kHash) {
    if (syntax.modulus <= 0 || syntax.remainder >= syntax.modulus) {
      throw SqlError(SqlState::kInvalidTableDefinition,
                     "modulus {} of a hash partition must be greater than remainder {}",
                     syntax.modulus, syntax.remainder);
    }
    bound.modulus = syntax.modulus;
    bound.remainder = syntax.remainder;
  } else if (level.strategy == PartitionStrategy::kRange) {
    bound.lower = co_await evaluate_range_limit(session, parent, syntax.lower_values, "FROM");
    bound.upper = co_await evaluate_range_limit(session, parent, syntax.upper_values, "TO");
  }
  for (const ast::Expression& expression : syntax.values) {
    Value value = co_await evaluate_bound_value(session, expression,
                                                parent.columns[level.key_columns[0]].type);
    if (std::ranges::count(bound.values, value) == 0) bound.values.push_back(std::move(value));
  }
  co_return bound;
}

void reject_conflicting_bound(const Partition& level, const PartitionBound& bound,
                              std::string_view name, const Partition& sibling) {
  if (bound.is_default && sibling.bound.is_default) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   R"(partition "{}" conflicts with existing default partition "{}")", name,
                   sibling.properties.name);
  }
  if (bound.is_default || sibling.bound.is_default) return;
  const auto [smaller_modulus, larger_modulus] = std::minmax(bound.modulus, sibling.bound.modulus);
  if (smaller_modulus != 0 && larger_modulus % smaller_modulus != 0) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   "every hash partition modulus must be a factor of the next larger modulus");
  }
  if (!are_bounds_overlapping(level, bound, sibling.bound)) return;
  throw SqlError(SqlState::kInvalidObjectDefinition,
                 R"(partition "{}" would overlap partition "{}")", name, sibling.properties.name);
}

Task<> check_default_partition(SessionContext& session, const Partition& level,
                               const PartitionBound& bound, uint32_t default_oid) {
  const DescriptorPtr table =
      co_await session.catalog.lock_entry(session.catalog.make_oid_key(default_oid));
  co_await lock_table_rows(session, *table, "checking the default partition of");
  const std::string query =
      fmt::format("SELECT FROM {}.{} WHERE {} LIMIT 1", format_name(table->schema),
                  format_name(table->name), format_bound_condition({*table}, level, bound));
  std::vector<DescriptorPtr> tables{table};
  const auto plan = co_await plan_definition_query(session, query, std::move(tables));
  if (!co_await session.transaction.run_plan(plan, {}, IsolationLevel::kReadCommitted)) co_return;
  throw SqlError(
      SqlState::kCheckViolation,
      R"(updated partition constraint for default partition "{}" would be violated by some row)",
      table->name);
}

}  // namespace

void bind_partition_key(const SessionContext& session, const ast::PartitionKey& syntax,
                        const RelationDescriptor& table, Partition& partition) {
  partition.strategy = static_cast<PartitionStrategy>(syntax.strategy);
  if (syntax.columns.size() > kMaxPartitionKeySize) {
    throw SqlError(SqlState::kTooManyColumns, "cannot partition using more than {} columns",
                   kMaxPartitionKeySize);
  }
  if (partition.strategy == PartitionStrategy::kList && syntax.columns.size() > 1) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   R"(cannot use "list" partition strategy with more than one column)");
  }
  for (const ast::ColumnName& name : syntax.columns) {
    const std::optional<uint32_t> index = table.find_column(name.name);
    if (is_system_column_name(name.name) || (index && table.columns[*index].is_generated)) {
      throw SqlError(SqlState::kInvalidObjectDefinition,
                     R"(cannot use system or generated column "{}" in partition key)", name.name);
    }
    if (!index) {
      throw SqlError(SqlState::kUndefinedColumn,
                     R"(column "{}" named in partition key does not exist)", name.name);
    }
    const DataType type = table.columns[*index].type;
    if (type.id == TypeId::kJson) {
      throw SqlError(SqlState::kUndefinedObject, "data type json has no default operator class");
    }
    if (partition.strategy == PartitionStrategy::kHash ? !is_hash_key_type(type.id)
                                                       : is_record_type(type.id)) {
      throw SqlError(SqlState::kFeatureNotSupported, "PARTITION BY {} is not supported for type {}",
                     get_strategy_name(partition.strategy), format_type_name(type));
    }
    if (partition.strategy == PartitionStrategy::kRange &&
        find_linguistic_order(ExpressionBuilder(session.create_binding_context({}), {},
                                                /*allows_undeclared_parameters=*/false),
                              type)) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          R"(PARTITION BY RANGE is not supported for the linguistic collation of column "{}")",
          name.name)
          .with_hint(R"(Give the column the collation "C".)");
    }
    partition.key_columns.push_back(*index);
  }
}

Task<PartitionBound> bind_partition_bound(SessionContext& session, DescriptorPtr parent,
                                          const ast::PartitionBound& syntax, std::string name) {
  const Partition& level = parent->partitioning.get_partition(parent->oid);
  PartitionBound bound = co_await evaluate_partition_bound(session, *parent, syntax);
  if (level.strategy == PartitionStrategy::kRange && !bound.is_default &&
      is_range_empty(level, bound)) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   R"(empty range bound specified for partition "{}")", name);
  }
  uint32_t default_oid = 0;
  for (const Partition* sibling : parent->partitioning.list_children(parent->oid)) {
    reject_conflicting_bound(level, bound, name, *sibling);
    if (sibling->bound.is_default) default_oid = sibling->oid;
  }
  if (default_oid != 0) co_await check_default_partition(session, level, bound, default_oid);
  co_return bound;
}

}  // namespace tessera
