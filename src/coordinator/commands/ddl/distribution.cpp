#include "coordinator/commands/ddl/distribution.h"

#include "catalog/partition_tables.h"
#include "coordinator/commands/ddl/concurrent_rewrite.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "types/distribution.h"

namespace tessera {
namespace {

void check_colocation(const RelationDescriptor& table, uint32_t column_index,
                      const RelationDescriptor& other) {
  SqlError error(SqlState::kInvalidParameterValue, R"(cannot colocate tables "{}" and "{}")",
                 table.name, other.name);
  if (!other.is_hash_distributed()) {
    throw std::move(error).with_detail(
        fmt::format(R"(Table "{}" is not distributed.)", other.name));
  }
  const TypeId type = table.columns[column_index].type.id;
  const TypeId other_type = other.columns[other.placement.distribution_column].type.id;
  if (type != other_type && !(is_integer_type(type) && is_integer_type(other_type))) {
    throw std::move(error).with_detail(
        fmt::format("Their distribution columns have the types {} and {}.", format_type_name(type),
                    format_type_name(other_type)));
  }
}

Task<DescriptorPtr> lock_undistributed_table(SessionContext& session, const ast::TableName& name) {
  DescriptorPtr table = co_await lock_existing_table(session, name);
  reject_partition(*table, "distributing");
  if (table->persistence == RelationPersistence::kTemporary) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(distributing the temporary table "{}" is not supported)", table->name);
  }
  if (table->is_hash_distributed() || table->placement.is_reference) {
    throw SqlError(SqlState::kInvalidTableDefinition, R"(table "{}" is already distributed)",
                   table->name);
  }
  co_return table;
}

}  // namespace

void assign_single_shard(const SessionContext& session, RelationDescriptor& table) {
  table.placement = {.shard_id = get_shard_for_value(Value::from_string(table.name),
                                                     session.loop.cluster_view.get_shard_count())};
}

Task<> distribute_table(SessionContext& session, ast::TableName name, std::string column_name,
                        DescriptorPtr colocated_table, bool is_concurrent) {
  const std::string command =
      is_concurrent ? "create_distributed_table_concurrently" : "create_distributed_table";
  session.transaction.check_writable(command + "()");
  const DescriptorPtr table = co_await lock_undistributed_table(session, name);
  const std::optional<uint32_t> column_index = table->find_column(column_name);
  if (!column_index) throw make_undefined_column_error(*table, column_name);
  RelationDescriptor changed = *table;
  changed.placement = {.kind = RelationPlacement::Kind::kHashDistributed,
                       .distribution_column = *column_index};
  if (is_concurrent && std::ranges::any_of(table->indexes, &IndexDescriptor::is_exclusion)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "{} is not supported with an exclusion constraint", command);
  }
  if (is_concurrent) reject_partitioned_table(*table, command);
  if (colocated_table) check_colocation(*table, *column_index, *colocated_table);
  const SessionProgress::Scope progress(session.progress, command, table.get());
  if (is_concurrent) {
    co_await rewrite_table_concurrently(session, table, changed.placement);
  } else {
    co_await rewrite_table(session, table, std::move(changed), "distributing");
  }
}

Task<> undistribute_table(SessionContext& session, ast::TableName name) {
  session.transaction.check_writable("undistribute_table()");
  const DescriptorPtr table = co_await lock_existing_table(session, name);
  RelationDescriptor changed = *table;
  if (std::exchange(changed.placement.is_reference, false)) {
    co_await store_table_version(session, table, std::move(changed));
    co_return;
  }
  if (!table->is_hash_distributed()) {
    throw SqlError(SqlState::kInvalidTableDefinition, R"(table "{}" is not distributed)",
                   table->name);
  }
  assign_single_shard(session, changed);
  const SessionProgress::Scope progress(session.progress, "undistribute_table", table.get());
  co_await rewrite_table(session, table, std::move(changed), "undistributing");
}

Task<> mark_reference_table(SessionContext& session, ast::TableName name) {
  session.transaction.check_writable("create_reference_table()");
  const DescriptorPtr table = co_await lock_undistributed_table(session, name);
  RelationDescriptor changed = *table;
  changed.placement.is_reference = true;
  co_await store_table_version(session, table, std::move(changed));
}

}  // namespace tessera
