// Sizes are the estimates of the shards' primaries, so they count one replica.

#include "coordinator/introspection/system_catalogs/catalog_functions.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/session_context.h"
#include "sql/functions/resolution.h"
#include "sql/plan/evaluator.h"
#include "transaction/shard_loads.h"
#include "types/oid_alias.h"

namespace tessera {
namespace {

using enum TypeId;

constexpr Duration kSizeTimeout = 10s;

enum class Parts : uint8_t { kRows, kIndexes, kAll };

// A primary key has no entries of its own unless it is global.
void add_storage_ids(const RelationObject& relation, Parts parts, std::vector<RelationId>& ids) {
  const RelationDescriptor& table = *relation.descriptor;
  // The root has the size of all its partitions.
  if (relation.is_system() || table.kind != RelationKind::kTable || table.is_partition()) return;
  if (relation.index != nullptr) {
    if (parts == Parts::kIndexes) return;
    ids.push_back(relation.is_primary_key() ? table.primary_key_index_id : relation.index->id);
    return;
  }
  if (parts != Parts::kIndexes) ids.push_back(table.id);
  if (parts == Parts::kRows) return;
  ids.push_back(table.primary_key_index_id);
  for (const IndexDescriptor& index : table.indexes) ids.push_back(index.id);
}

Task<Value> fetch_size(SessionContext& session, std::vector<RelationId> ids) {
  std::erase(ids, 0);
  if (ids.empty()) co_return Value::from_integer(0);
  const ShardLoadSamples loads = co_await fetch_shard_loads(
      session.loop.rpc_node, session.loop.cluster_view.get_map(), kSizeTimeout, std::move(ids));
  uint64_t size = 0;
  for (size_t shard_id = 0; shard_id < loads.size(); ++shard_id) {
    if (!loads[shard_id]) {
      throw SqlError(SqlState::kSerializationFailure, "could not get the size of shard {}",
                     shard_id);
    }
    size += loads[shard_id]->size_bytes;
  }
  co_return SystemValue(size);
}

template <Parts kParts>
Task<Value> fetch_relation_size(SessionContext& session, CatalogCall call) {
  const RelationObject* relation =
      find_object(call.catalog.get_objects().relations, call.get_object_oid(0, kRegclass));
  if (relation == nullptr) co_return Value();
  std::vector<RelationId> ids;
  add_storage_ids(*relation, kParts, ids);
  co_return co_await fetch_size(session, std::move(ids));
}

Task<> write_citus_tables(SessionContext& session, SystemRows& rows) {
  const auto catalog = co_await session.system_catalog.load_reader();
  const ScalarFunction& format_size = *resolve_function("pg_size_pretty", std::array{kInt8}).scalar;
  FunctionContext context{session.transaction.get_format_context()};
  for (const auto& [oid, relation] : catalog->get_objects().relations) {
    const RelationDescriptor& table = *relation.descriptor;
    const bool is_distributed = table.is_hash_distributed();
    if (relation.kind != RelationObject::Kind::kTable ||
        (!is_distributed && !table.placement.is_reference))
      continue;
    std::vector<RelationId> ids;
    add_storage_ids(relation, Parts::kAll, ids);
    const ExpressionPtr size = make_constant(co_await fetch_size(session, std::move(ids)), kInt8);
    rows.add_values(
        {make_oid_alias(oid, catalog->format_relation(relation)),
         is_distributed ? "distributed" : "reference",
         is_distributed ? table.columns[table.placement.distribution_column].name : "<none>",
         is_distributed ? 1 : 2,
         evaluate_constant_expression(*make_call(format_size, {size}), context),
         is_distributed ? session.loop.cluster_view.get_shard_count() : 1,
         catalog->get_owner_name(relation), "heap"});
  }
}

Task<Value> fetch_database_size(SessionContext& session, CatalogCall call) {
  const bool has_name = call.function.argument_types[0] == kName;
  const Value& argument = call.arguments[0];
  for (const DescriptorPtr& database : co_await session.catalog.list_entries(0)) {
    if (has_name ? database->name != argument.get_string()
                 : database->oid != argument.get_integer()) {
      continue;
    }
    if (const RoleRights rights = co_await session.access.load_rights();
        !rights.has_rights_of(kReadAllStatsRoleOid)) {
      rights.require_privilege(*database, kConnectPrivilege);
    }
    const CatalogSnapshot objects(co_await session.catalog.list_entries(database->oid));
    std::vector<RelationId> ids;
    for (const auto& [oid, relation] : objects.relations)
      add_storage_ids(relation, Parts::kRows, ids);
    co_return co_await fetch_size(session, std::move(ids));
  }
  if (!has_name) co_return Value();
  throw SqlError(SqlState::kInvalidCatalogName, R"(database "{}" does not exist)",
                 argument.get_string());
}

}  // namespace

void add_size_functions(CatalogFunctionList& list) {
  list.add_waiting_function("pg_relation_size", {kRegclass}, kInt8,
                            fetch_relation_size<Parts::kRows>);
  list.add_waiting_function("pg_table_size", {kRegclass}, kInt8, fetch_relation_size<Parts::kRows>);
  list.add_waiting_function("pg_indexes_size", {kRegclass}, kInt8,
                            fetch_relation_size<Parts::kIndexes>);
  list.add_waiting_function("pg_total_relation_size", {kRegclass}, kInt8,
                            fetch_relation_size<Parts::kAll>);
  list.add_waiting_function("pg_database_size", {kName}, kInt8, fetch_database_size);
  list.add_waiting_function("pg_database_size", {kOid}, kInt8, fetch_database_size);
}

void add_citus_views(SystemTableList& list) {
  list.add_session_view("citus_tables",
                        "table_name regclass, citus_table_type text, distribution_column text, "
                        "colocation_id int4, table_size text, shard_count int8, table_owner name, "
                        "access_method name",
                        write_citus_tables);
}

}  // namespace tessera
