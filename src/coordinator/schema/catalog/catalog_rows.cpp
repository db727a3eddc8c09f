#include "coordinator/schema/catalog/catalog_rows.h"

#include <absl/container/flat_hash_map.h>

#include "catalog/object_dependencies.h"

namespace tessera {
namespace {

Row append_parameter(Row parameters, Value value) {
  parameters.push_back(std::move(value));
  return parameters;
}

using EntriesByOid = absl::flat_hash_map<uint32_t, const RelationDescriptor*>;

EntriesByOid index_entries(std::span<const DescriptorPtr> entries) {
  EntriesByOid result;
  for (const DescriptorPtr& entry : entries) result.emplace(entry->oid, entry.get());
  return result;
}

bool has_same_name(const RelationDescriptor& entry, const RelationDescriptor* other) {
  return other != nullptr && get_name_key(entry) == get_name_key(*other);
}

// Returns the dependency rows of `entry` that `other`, which can be null, does not have.
std::vector<Row> list_own_dependencies(const RelationDescriptor& entry,
                                       const RelationDescriptor* other) {
  const std::set<uint32_t> shared_oids =
      other != nullptr ? list_dependencies(*other) : std::set<uint32_t>();
  std::vector<Row> rows;
  for (const uint32_t oid : list_dependencies(entry)) {
    if (shared_oids.contains(oid)) continue;
    rows.push_back({Value::from_integer(entry.database_oid), Value::from_integer(oid),
                    Value::from_integer(entry.oid)});
  }
  return rows;
}

Task<DescriptorPtr> read_object(SessionTransaction& transaction, const CatalogPlans& plans,
                                uint32_t database_oid, uint32_t oid) {
  Row parameters = make_key_parameters({.database_oid = database_oid, .oid = oid});
  co_return decode_catalog_row(
      co_await transaction.run_plan_separately(plans.select_object, std::move(parameters)));
}

}  // namespace

Row make_key_parameters(const CatalogKey& key) {
  if (!key.is_name()) return {Value::from_integer(key.database_oid), Value::from_integer(key.oid)};
  return {Value::from_integer(key.database_oid), Value::from_string(key.schema),
          Value::from_string(key.name), Value::from_string(key.name_qualifier)};
}

std::optional<IsolationLevel> select_isolation_level(const CatalogKey& key) {
  if (key.database_oid == kRoleListDatabaseOid) return IsolationLevel::kReadCommitted;
  return std::nullopt;
}

DescriptorPtr decode_catalog_row(const std::optional<Row>& row) {
  if (!row) return nullptr;
  return std::make_shared<RelationDescriptor>(
      decode_relation_descriptor(row->front().get_string()));
}

Task<DescriptorPtr> read_committed_entry(SessionTransaction& transaction, const CatalogPlans& plans,
                                         const CatalogKey& key, uint32_t expected_oid) {
  if (!key.is_name()) co_return co_await read_object(transaction, plans, key.database_oid, key.oid);
  if (expected_oid != 0) {
    DescriptorPtr entry = co_await read_object(transaction, plans, key.database_oid, expected_oid);
    if (entry && get_name_key(*entry) == key) co_return entry;
  }
  const std::optional<Row> name =
      co_await transaction.run_plan_separately(plans.select_name, make_key_parameters(key));
  if (!name) co_return nullptr;
  DescriptorPtr entry =
      co_await read_object(transaction, plans, key.database_oid, name->front().get_integer());
  if (entry && get_name_key(*entry) == key) co_return entry;
  // The object has lost the name between the two reads.
  co_return decode_catalog_row(co_await transaction.run_plan_separately(plans.select_named_object,
                                                                        make_key_parameters(key)));
}

Task<> write_catalog_rows(SessionTransaction& transaction, const CatalogPlans& plans,
                          std::span<const DescriptorPtr> old_entries,
                          std::span<const DescriptorPtr> new_entries) {
  EntriesByOid successors = index_entries(new_entries);
  EntriesByOid predecessors = index_entries(old_entries);
  for (const DescriptorPtr& entry : old_entries) {
    const RelationDescriptor* successor = successors[entry->oid];
    if (successor == nullptr)
      co_await transaction.run_plan(plans.delete_object, make_key_parameters(get_oid_key(*entry)));
    if (!has_same_name(*entry, successor))
      co_await transaction.run_plan(plans.delete_name, make_key_parameters(get_name_key(*entry)));
    for (Row& row : list_own_dependencies(*entry, successor))
      co_await transaction.run_plan(plans.delete_dependency, std::move(row));
  }
  for (const DescriptorPtr& entry : new_entries) {
    const RelationDescriptor* predecessor = predecessors[entry->oid];
    if (predecessor != nullptr && *predecessor == *entry) continue;
    if (!has_same_name(*entry, predecessor)) {
      try {
        co_await transaction.run_plan(plans.insert_name,
                                      append_parameter(make_key_parameters(get_name_key(*entry)),
                                                       Value::from_integer(entry->oid)));
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::kUniqueViolation) throw;
        throw make_duplicate_entry_error(*entry);
      }
    }
    co_await transaction.run_plan(
        predecessor != nullptr ? plans.update_object : plans.insert_object,
        append_parameter(make_key_parameters(get_oid_key(*entry)),
                         Value::from_string(encode_relation_descriptor(*entry))),
        select_isolation_level(get_oid_key(*entry)));
    for (Row& row : list_own_dependencies(*entry, predecessor))
      co_await transaction.run_plan(plans.insert_dependency, std::move(row));
  }
}

SqlError make_duplicate_table_error(std::string_view name) {
  return {SqlState::kDuplicateTable, R"(relation "{}" already exists)", name};
}

SqlError make_duplicate_entry_error(const RelationDescriptor& entry) {
  switch (entry.kind) {
    case RelationKind::kSchema:
      return {SqlState::kDuplicateSchema, R"(schema "{}" already exists)", entry.name};
    case RelationKind::kDatabase:
      return {SqlState::kDuplicateDatabase, R"(database "{}" already exists)", entry.name};
    case RelationKind::kPublication:
      return {SqlState::kDuplicateObject, R"(publication "{}" already exists)", entry.name};
    case RelationKind::kSubscription:
      return {SqlState::kDuplicateObject, R"(subscription "{}" already exists)", entry.name};
    case RelationKind::kType:
      return {SqlState::kDuplicateObject, R"(type "{}" already exists)", entry.name};
    case RelationKind::kRoutine:
      return {SqlState{encode_sqlstate("42723")},
              R"(function "{}" already exists with same argument types)", entry.name};
    default:
      return make_duplicate_table_error(entry.name);
  }
}

}  // namespace tessera
