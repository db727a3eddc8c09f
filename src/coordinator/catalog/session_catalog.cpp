#include "coordinator/catalog/session_catalog.h"

#include <set>

#include "coordinator/catalog/invalidation.h"
#include "coordinator/virtual_tables.h"

namespace tessera {
namespace {

Row make_name_parameters(const std::string& name) { return {Value::from_string(name)}; }

Row make_row_parameters(const RelationDescriptor& descriptor) {
  return {Value::from_string(descriptor.name),
          Value::from_string(encode_relation_descriptor(descriptor))};
}

DescriptorPtr decode_catalog_row(const std::optional<Row>& row) {
  if (!row) return nullptr;
  return std::make_shared<RelationDescriptor>(
      decode_relation_descriptor(row->front().get_string()));
}

SqlError make_concurrent_ddl_error(std::string_view name) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not serialize access due to concurrent update")
      .with_detail(fmt::format(
          R"(The definition of table "{}" has changed since the transaction's snapshot.)", name));
}

}  // namespace

ast::TableName parse_table_name(std::string_view text) {
  const auto parts = split_identifiers(text, '.');
  if (!parts || parts->empty() || parts->size() > 2) {
    throw SqlError(SqlState::kInvalidName, "invalid name syntax");
  }
  ast::TableName table{.schema = parts->size() == 2 ? parts->front() : "", .name = parts->back()};
  if (parts->size() == 2 && table.schema != "public" && table.schema != "pg_catalog") {
    throw SqlError(SqlState::kInvalidSchemaName, R"(schema "{}" does not exist)", table.schema);
  }
  return table;
}

SqlError make_undefined_table_error(const ast::TableName& table) {
  return {SqlState::kUndefinedTable, R"(relation "{}{}{}" does not exist)", table.schema,
          table.schema.empty() ? "" : ".", table.name};
}

SqlError make_duplicate_table_error(std::string_view name) {
  return {SqlState::kDuplicateTable, R"(relation "{}" already exists)", name};
}

bool SessionCatalog::is_user_table_name(const ast::TableName& table) const {
  if (!table.schema.empty()) return table.schema == "public";
  return settings_.get_values().has_public_in_search_path && !is_virtual_table(table);
}

Task<DescriptorPtr> SessionCatalog::find_table(const ast::TableName& table, Source source) {
  DescriptorPtr relation = co_await find_relation(table, source);
  // No shard checks the version of a cached sequence, which a table can have replaced.
  if (relation && relation->sequence) relation = co_await find_relation(table, Source::kCatalog);
  if (relation && relation->sequence) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(using sequence "{}" as a table is not supported)", table.name);
  }
  co_return relation;
}

Task<DescriptorPtr> SessionCatalog::find_relation(const ast::TableName& table, Source source) {
  if (!is_user_table_name(table)) co_return nullptr;
  if (const auto change = changes_.find(table.name); change != changes_.end()) {
    co_return change->second;
  }
  DescriptorCache& cache = loop_.descriptor_cache;
  DescriptorPtr descriptor = source == Source::kCache ? cache.find_descriptor(table.name) : nullptr;
  if (descriptor) co_return descriptor;
  const uint64_t generation = cache.get_generation();
  descriptor = decode_catalog_row(co_await transaction_.run_plan_separately(
      loop_.catalog_plans.select_row, make_name_parameters(table.name)));
  cache.store_descriptor(table.name, descriptor, generation);
  co_return descriptor;
}

Task<std::vector<DescriptorPtr>> SessionCatalog::find_tables(std::span<const ast::TableName> tables,
                                                             Source source) {
  std::vector<DescriptorPtr> descriptors;
  std::set<std::string_view> names;
  for (const ast::TableName& table : tables) {
    if (!is_user_table_name(table) || !names.insert(table.name).second) continue;
    if (DescriptorPtr descriptor = co_await find_table(table, source)) {
      descriptors.push_back(std::move(descriptor));
    }
  }
  co_return descriptors;
}

Task<DescriptorPtr> SessionCatalog::lock_table(const ast::TableName& table) {
  DescriptorPtr relation = co_await lock_relation(table);
  if (relation && relation->sequence)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a table)", table.name);
  co_return relation;
}

Task<DescriptorPtr> SessionCatalog::lock_relation(const ast::TableName& table) {
  if (is_virtual_table(table)) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   R"(permission denied: "{}" is a system catalog)", table.name);
  }
  if (!is_user_table_name(table)) co_return nullptr;
  DescriptorPtr descriptor = decode_catalog_row(co_await transaction_.run_plan(
      loop_.catalog_plans.lock_row, make_name_parameters(table.name)));
  if (!descriptor && transaction_.is_repeatable_read()) {
    if (co_await find_relation(table, Source::kCatalog))
      throw make_concurrent_ddl_error(table.name);
  }
  co_return descriptor;
}

Task<> SessionCatalog::insert_table(DescriptorPtr descriptor) {
  try {
    co_await transaction_.run_plan(loop_.catalog_plans.insert_row,
                                   make_row_parameters(*descriptor));
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kUniqueViolation) throw;
    throw make_duplicate_table_error(descriptor->name);
  }
  changes_[descriptor->name] = descriptor;
}

Task<> SessionCatalog::replace_table(DescriptorPtr descriptor) {
  co_await transaction_.run_plan(loop_.catalog_plans.update_row, make_row_parameters(*descriptor));
  changes_[descriptor->name] = descriptor;
}

Task<> SessionCatalog::delete_table(std::string name) {
  co_await transaction_.run_plan(loop_.catalog_plans.delete_row, make_name_parameters(name));
  changes_[name] = nullptr;
}

Task<> SessionCatalog::publish_changes() {
  std::vector<std::string> names;
  for (const auto& [name, descriptor] : std::exchange(changes_, {})) {
    loop_.descriptor_cache.invalidate_name(name);
    names.push_back(name);
  }
  return broadcast_invalidation(loop_.rpc_node, loop_.cluster_view, std::move(names));
}

}  // namespace tessera
