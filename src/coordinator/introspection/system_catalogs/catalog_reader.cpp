#include "coordinator/introspection/system_catalogs/catalog_reader.h"

#include <absl/algorithm/container.h>

#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/statistics/statistics_cache.h"
#include "coordinator/state/session_context.h"
#include "sql/functions/quoting.h"

namespace tessera {

CatalogReader::CatalogReader(const SessionContext& session,
                             std::shared_ptr<const CatalogSnapshot> snapshot,
                             std::shared_ptr<const RoleDirectory> roles, DescriptorPtr database)
    : session_(session),
      snapshot_(std::move(snapshot)),
      roles_(std::move(roles)),
      database_(std::move(database)),
      current_rights_(compute_rights(get_current_role_oid())) {
  for (const std::string& name : session.catalog.get_search_path()) {
    const SchemaObject* schema = snapshot_->find_schema(name);
    if (schema != nullptr && can_use_schema(*schema) &&
        !absl::c_linear_search(search_path_, schema->name)) {
      search_path_.push_back(schema->name);
    }
  }
  has_implicit_schema_ = !absl::c_linear_search(search_path_, kSystemSchemaName);
  if (has_implicit_schema_) search_path_.insert(search_path_.begin(), kSystemSchemaName);
}

std::string_view CatalogReader::get_role_name(uint32_t oid) const {
  return roles_->get_role(oid).name();
}

uint32_t CatalogReader::get_current_role_oid() const {
  return session_.settings.get_current_role().oid;
}

bool CatalogReader::can_use_schema(const SchemaObject& schema) const {
  return schema.descriptor == nullptr || is_temporary_schema(schema.name) ||
         (current_rights_.get_privileges(*schema.descriptor) & kUsagePrivilege) != 0;
}

std::string_view CatalogReader::get_database_name() const {
  return session_.catalog.get_database_name();
}

std::vector<std::string_view> CatalogReader::list_schemas(bool includes_implicit) const {
  std::vector<std::string_view> names(
      search_path_.begin() + (has_implicit_schema_ && !includes_implicit ? 1 : 0),
      search_path_.end());
  if (!includes_implicit) std::erase_if(names, is_temporary_schema);
  return names;
}

BindingContext CatalogReader::create_binding_context() const {
  BindingContext context = session_.create_binding_context(snapshot_->get_type_entries());
  // The cache belongs to the loop's thread.
  context.stored_expression_cache = nullptr;
  return context;
}

std::shared_ptr<const TableStatistics> CatalogReader::find_statistics(
    const RelationDescriptor& table) const {
  // A sample has the rows of all partitions.
  if (table.is_partition()) return nullptr;
  return session_.loop.statistics_cache.find_statistics(table.id);
}

CachedRows& CatalogReader::get_cached_rows(const SystemTable& table) const {
  // Sessions choose their search paths, so the number of those is not bounded.
  constexpr size_t kMaxCachedTableCount = 256;
  auto& cache = snapshot_->cached_rows;
  if (cache.size() > kMaxCachedTableCount) cache.clear();
  // Views and columns of OID alias types show names, which depend on the search path.
  const bool shows_names =
      table.is_view || std::ranges::any_of(table.descriptor->columns, [](const auto& column) {
        return is_oid_alias_type(column.type.id);
      });
  CachedRows& cached =
      cache[{table.descriptor->id, shows_names ? session_.catalog.get_scope_id() : 0,
             roles_->get_list().revision()}];
  const uint64_t sample_count =
      table.shows_statistics ? session_.loop.statistics_cache.get_sample_count() : 0;
  if (cached.sample_count != sample_count) cached = {.sample_count = sample_count};
  return cached;
}

const RelationObject* CatalogReader::find_relation(std::string_view schema,
                                                   std::string_view name) const {
  if (schema == kTemporarySchemaAlias)
    return snapshot_->find_relation(session_.catalog.get_temporary_schema().name, name);
  if (!schema.empty()) return snapshot_->find_relation(schema, name);
  for (const std::string_view candidate : search_path_) {
    if (const auto* relation = snapshot_->find_relation(candidate, name)) return relation;
  }
  return nullptr;
}

const TypeObject* CatalogReader::find_type(std::string_view schema, std::string_view name) const {
  if (!schema.empty()) return snapshot_->find_type(schema, name);
  for (const std::string_view candidate : search_path_) {
    if (const auto* type = snapshot_->find_type(candidate, name)) return type;
  }
  return nullptr;
}

std::string CatalogReader::format_relation(const RelationObject& relation) const {
  return is_visible(relation) ? quote_identifier(relation.name)
                              : format_with_schema(*relation.schema, relation.name);
}

std::string CatalogReader::format_type(DataType type) const {
  if (type.domain != TypeId::kNone) type = type.domain;
  if (is_array_type(type.id) && !is_vector_type(type.id)) {
    return format_type({get_element_type(type.id), type.typmod}) + "[]";
  }
  // The keywords "character" and "bit" would mean a length of 1.
  if (type == TypeId::kBpchar) return "bpchar";
  if (type == TypeId::kBit) return R"("bit")";
  if (type == TypeId::kCitext) return format_extension_qualifier("citext") + "citext";
  const TypeObject* object = find_object(snapshot_->types, get_type_oid(type.id));
  if (object == nullptr || object->descriptor == nullptr) return format_type_name(type);
  return is_visible(*object) ? quote_identifier(object->name)
                             : format_with_schema(*object->schema, object->name);
}

std::string CatalogReader::format_extension_qualifier(std::string_view extension) const {
  for (const auto& [oid, schema] : snapshot_->schemas) {
    if (schema.descriptor != nullptr &&
        schema.descriptor->options.contains(std::string(extension)) &&
        std::ranges::count(search_path_, schema.name) == 0) {
      return quote_identifier(schema.name) + '.';
    }
  }
  return {};
}

std::string format_with_schema(const SchemaObject& schema, std::string_view name) {
  return quote_identifier(schema.name) + '.' + quote_identifier(name);
}

}  // namespace tessera
