#include "coordinator/schema/catalog/session_catalog.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "catalog/databases.h"
#include "catalog/policies.h"
#include "coordinator/commands/ddl/temporary_tables.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/routines/session_functions.h"
#include "coordinator/schema/access_control/session_access.h"
#include "sql/binder/binder.h"
#include "sql/functions/quoting.h"
#include "sql/parser/extension_list.h"

namespace tessera {
namespace {

bool has_stored_queries(const DescriptorPtr& entry) {
  return entry->kind == RelationKind::kView || entry->has_row_security;
}

// Whether the qualifier of `field` stands only for relations among `tables` that have that column.
bool is_table_column(const ast::TableName& field, std::span<const ast::TableName> names,
                     std::span<const DescriptorPtr> tables) {
  bool has_column = false;
  for (const ast::TableName& name : names) {
    if (name.is_field || field.row_name.empty() || name.row_name != field.row_name) continue;
    has_column = std::ranges::any_of(tables, [&](const DescriptorPtr& table) {
      return table->name == name.name && table->kind != RelationKind::kRoutine &&
             table->find_column(field.name);
    });
    if (!has_column) break;
  }
  return has_column;
}

}  // namespace

DescriptorPtr make_queryable(const DescriptorPtr& entry) {
  if (!entry || entry->kind != RelationKind::kSequence) return entry;
  const auto view = std::make_shared<RelationDescriptor>(*entry);
  view->kind = RelationKind::kView;
  view->columns = {{.name = "last_value", .type = TypeId::kInt8},
                   {.name = "log_cnt", .type = TypeId::kInt8},
                   {.name = "is_called", .type = TypeId::kBool}};
  view->definition = ViewDefinition{
      .query = fmt::format(
          "SELECT tessera_sequence_position('{0}'), 0::int8, tessera_sequence_is_called('{0}')",
          entry->oid),
      .is_sequence = true};
  return view;
}

ast::TableName parse_table_name(std::string_view text) {
  const auto parts = split_identifiers(text, '.');
  if (!parts || parts->empty() || parts->size() > 2) {
    throw SqlError(SqlState::kInvalidName, "invalid name syntax");
  }
  return {.schema = parts->size() == 2 ? parts->front() : "", .name = parts->back()};
}

std::string format_qualified_name(const QualifiedName& name) {
  return quote_identifier(name.schema) + "." + quote_identifier(name.name);
}

bool is_system_schema(std::string_view name) {
  return name == "pg_catalog" || name == "information_schema";
}

SqlError make_undefined_table_error(const ast::TableName& table) {
  return {SqlState::kUndefinedTable, R"(relation "{}{}{}" does not exist)", table.schema,
          table.schema.empty() ? "" : ".", table.name};
}

SqlError make_undefined_schema_error(std::string_view name) {
  return {SqlState::kInvalidSchemaName, R"(schema "{}" does not exist)", name};
}

SqlError make_undefined_column_error(const RelationDescriptor& relation, std::string_view name) {
  return {SqlState::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", name,
          relation.name};
}

SessionCatalog::~SessionCatalog() {
  if (temporary_schema_id_ != 0)
    start_schema_removal(get_loop(), make_key({"", get_temporary_schema().name}));
}

Task<> SessionCatalog::select_database(std::string name) {
  // The first database needs no shard, so that sessions can start while the catalog's is down.
  if (name == database_name_) co_return;
  const CatalogKey key{.name = name};
  // DROP DATABASE holds ACCESS EXCLUSIVE from before it counts the sessions.
  const absl::Cleanup release_lock = [this] { get_table_locks().release_locks(); };
  while (true) {
    const Stamp stamp = get_stamp();
    const DescriptorPtr database = co_await find_entry(key, Source::kCache);
    if (!database)
      throw SqlError(SqlState::kInvalidCatalogName, R"(database "{}" does not exist)", name);
    default_collation_ = get_database_collation(*database);
    if (co_await lock_resolved_relations({&database, 1}, stamp))
      co_return select_database(database->oid, name);
  }
}

Task<bool> SessionCatalog::lock_resolved_relations(std::span<const DescriptorPtr> relations,
                                                   Stamp stamp) {
  AccessShareLocks& locks = get_table_locks();
  const size_t lock_count = locks.get_lock_count();
  if (!locks.try_lock_tables(relations)) co_await locks.lock_tables(relations);
  if (locks.get_lock_count() == lock_count || get_stamp() == stamp) co_return true;
  // As in PostgreSQL, a relation that has lost its name does not stay locked. The wait for the
  // name's new relation could otherwise deadlock with DDL on both.
  for (const DescriptorPtr& relation : relations) {
    if (!is_shared_relation(relation) || relation->version == 0) continue;
    // A call keeps its sequence under the new name.
    if (relation->kind == RelationKind::kSequence) continue;
    const DescriptorPtr current = co_await find_entry(get_name_key(*relation), Source::kCache);
    if (current && current->oid == relation->oid) continue;
    locks.release_locks(lock_count);
    break;
  }
  co_return false;
}

void SessionCatalog::select_database(uint32_t oid, std::string name) {
  database_name_ = std::move(name);
  database_oid_ = oid;
}

uint64_t SessionCatalog::get_scope_id() const {
  const std::vector<std::string>& search_path = settings_.get_values().search_path;
  const RoleIdentity& role = settings_.get_current_role();
  if (scope_.database_oid != database_oid_ || scope_.temporary_schema_id != temporary_schema_id_ ||
      scope_.search_path != search_path || scope_.role_oid != role.oid ||
      scope_.role_name != role.name) {
    scope_ = {database_oid_, temporary_schema_id_, search_path, role.oid, role.name};
    scope_id_ = get_loop().catalog_state.name_scopes.intern_scope(scope_);
  }
  return scope_id_;
}

std::span<const std::string> SessionCatalog::get_search_path() const {
  if (std::exchange(search_path_scope_id_, get_scope_id()) != get_scope_id()) {
    search_path_ = settings_.get_values().search_path;
    std::ranges::replace(search_path_, std::string("$user"), settings_.get_current_role().name);
    if (const std::string& name = get_temporary_schema().name; !name.empty()) {
      std::ranges::replace(search_path_, std::string(kTemporarySchemaAlias), name);
      if (std::ranges::count(search_path_, name) == 0)
        search_path_.insert(search_path_.begin(), name);
    }
  }
  return search_path_;
}

Task<bool> SessionCatalog::has_schema(std::string name) {
  if (is_system_schema(name)) co_return true;
  const CatalogKey key = make_key({"", std::move(name)});
  if (co_await find_entry(key, Source::kCache)) co_return true;
  co_return co_await find_entry(key, Source::kCatalog) != nullptr;
}

Task<std::vector<std::string>> SessionCatalog::list_current_schemas() {
  std::vector<std::string> names;
  const bool lists_alias =
      std::ranges::count(settings_.get_values().search_path, kTemporarySchemaAlias) > 0;
  const std::span<const std::string> search_path = get_search_path();
  for (std::string name : std::vector(search_path.begin(), search_path.end())) {
    if (is_temporary_schema(name)) {
      if (!lists_alias) continue;
      if (!co_await access_.has_schema_privilege(name, kCreatePrivilege)) continue;
      if (names.empty()) name = co_await open_temporary_schema();
    }
    if (std::ranges::count(names, name) > 0) continue;
    if (!co_await access_.has_schema_privilege(name, kUsagePrivilege)) continue;
    if (co_await has_schema(name)) names.push_back(name);
  }
  co_return names;
}

Task<> SessionCatalog::check_schema(const ast::TableName& name) {
  if (name.schema.empty() || name.schema == kTemporarySchemaAlias) co_return;
  if (!co_await has_schema(name.schema)) throw make_undefined_schema_error(name.schema);
}

Task<RelationDescriptor> SessionCatalog::prepare_entry(const ast::TableName& name,
                                                       RelationKind kind) {
  const std::span<const std::string> schemas =
      name.schema.empty() ? get_search_path() : std::span(&name.schema, 1);
  const std::vector<std::string>& listed_schemas = settings_.get_values().search_path;
  const bool lists_alias = std::ranges::count(listed_schemas, kTemporarySchemaAlias) > 0;
  for (const std::string& schema : schemas) {
    if (is_temporary_schema(schema)) {
      if (name.schema.empty() && !lists_alias) continue;
      if (schema != kTemporarySchemaAlias && schema != get_temporary_schema().name) {
        throw SqlError(SqlState::kInvalidTableDefinition,
                       "cannot create relations in temporary schemas of other sessions");
      }
      RelationDescriptor entry{.name = name.name,
                               .kind = kind,
                               .database_oid = database_oid_,
                               .persistence = RelationPersistence::kTemporary};
      co_await access_.require_schema_privilege(schema, kCreatePrivilege);
      entry.owner_oid = settings_.get_current_role().oid;
      entry.schema = co_await open_temporary_schema();
      co_return entry;
    }
    if (is_system_schema(schema)) {
      throw SqlError(SqlState::kInsufficientPrivilege, R"(permission denied to create "{}.{}")",
                     schema, name.name);
    }
    if (name.schema.empty()) {
      if (!co_await access_.has_schema_privilege(schema, kUsagePrivilege)) continue;
    }
    CatalogKey key = make_key({"", schema});
    if (!co_await lock_entry(std::move(key), EntryLock::kReference)) continue;
    co_await access_.require_schema_privilege(schema, kCreatePrivilege);
    co_return RelationDescriptor{.name = name.name,
                                 .schema = schema,
                                 .kind = kind,
                                 .database_oid = database_oid_,
                                 .owner_oid = settings_.get_current_role().oid};
  }
  if (!name.schema.empty()) throw make_undefined_schema_error(name.schema);
  throw SqlError(SqlState::kInvalidSchemaName, "no schema has been selected to create in");
}

Task<DescriptorPtr> SessionCatalog::insert_entry(RelationDescriptor entry) {
  // Any other owner is retained by its objects, or by retain_role.
  if (entry.owner_oid == settings_.get_current_role().oid) co_await access_.retain_current_role();
  if (entry.kind == RelationKind::kTable || entry.kind == RelationKind::kView)
    co_await access_.authorize_column_types(entry.columns);
  co_return co_await CatalogStore::insert_entry(std::move(entry));
}

Task<DescriptorPtr> SessionCatalog::replace_entry(const RelationDescriptor& old_entry,
                                                  RelationDescriptor entry) {
  if (entry.kind == RelationKind::kView && entry.columns.size() > old_entry.columns.size()) {
    co_await access_.authorize_column_types(
        std::span(entry.columns).subspan(old_entry.columns.size()));
  }
  co_return co_await CatalogStore::replace_entry(old_entry, std::move(entry));
}

Task<std::string> SessionCatalog::open_temporary_schema() {
  std::string& name = get_temporary_schema().name;
  if (name.empty()) {
    temporary_schema_id_ = get_loop().id_allocator.allocate_unique_id();
    name = make_temporary_schema_name(get_loop().cluster_view, temporary_schema_id_);
  }
  RelationDescriptor schema{
      .name = name, .schema = "", .kind = RelationKind::kSchema, .database_oid = database_oid_};
  if (!co_await find_entry(get_name_key(schema), Source::kCatalog))
    co_await insert_entry(std::move(schema));
  co_return name;
}

Task<std::string> SessionCatalog::choose_relation_name(std::string schema, std::string table,
                                                       std::string column, std::string label,
                                                       std::vector<std::string> excluded_names,
                                                       std::string dropped_name) {
  CatalogKey key = make_key({std::move(schema), join_name(table, column, label)});
  for (int number = 1;; ++number) {
    if (std::ranges::count(excluded_names, key.name) == 0) {
      if (key.name == dropped_name) co_return key.name;
      if (!co_await find_entry(key, Source::kCatalog)) co_return key.name;
    }
    key.name = join_name(table, column, label + std::to_string(number));
  }
}

Task<DescriptorPtr> SessionCatalog::search_schemas(const ast::TableName& name, bool is_type,
                                                   Source source) {
  const std::span<const std::string> schemas =
      name.schema.empty() ? get_search_path() : std::span(&name.schema, 1);
  for (const std::string& schema : schemas) {
    if (is_system_schema(schema)) continue;
    if (name.schema.empty() && schema == settings_.get_current_role().name) {
      CatalogKey schema_key = make_key({"", schema});
      if (!co_await find_entry(std::move(schema_key), source)) continue;
    }
    CatalogKey key = make_key({schema, name.name});
    if (is_temporary_schema(schema)) {
      const TemporarySchema& own_schema = get_temporary_schema();
      if (schema != kTemporarySchemaAlias && schema != own_schema.name) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "cannot access temporary tables of other sessions");
      }
      if (!own_schema.used_names.contains(name.name)) continue;
      key.schema = own_schema.name;
    }
    DescriptorPtr entry = co_await find_entry(std::move(key), source);
    if (!entry || entry->kind != RelationKind::kTable || is_type) ++unchecked_lookup_count_;
    if (entry && name.schema.empty()) {
      if (!co_await access_.has_schema_privilege(schema, kUsagePrivilege)) continue;
    }
    if (!entry || (entry->kind == RelationKind::kType) != is_type) continue;
    co_return entry;
  }
  co_return nullptr;
}

Task<DescriptorPtr> SessionCatalog::resolve_name(const ast::TableName& name, bool is_type,
                                                 Source source) {
  if (command_scope_ != nullptr) {
    const auto locked = command_scope_->locked_names_.find({is_type, {name.schema, name.name}});
    if (locked != command_scope_->locked_names_.end()) {
      // The command itself can have given the name to another entry.
      DescriptorPtr entry = co_await search_schemas(name, is_type, Source::kCatalog);
      if (entry && (has_new_name(*entry) || entry->persistence == RelationPersistence::kTemporary))
        co_return entry;
      if (!locked->second) co_return nullptr;
      if (entry && entry->oid == locked->second->oid) co_return entry;
      co_return co_await find_object(locked->second->oid, Source::kCatalog);
    }
  }
  if (source == Source::kCache) {
    if (DescriptorPtr entry = co_await search_schemas(name, is_type, source)) co_return entry;
  }
  // The cache alone never makes a name an error.
  co_return co_await search_schemas(name, is_type, Source::kCatalog);
}

Task<DescriptorPtr> SessionCatalog::find_object(uint32_t oid, Source source) {
  if (source == Source::kCache) {
    if (DescriptorPtr entry = co_await find_entry(make_oid_key(oid), source)) co_return entry;
  }
  co_return co_await find_entry(make_oid_key(oid), Source::kCatalog);
}

Task<DescriptorPtr> SessionCatalog::find_type(const ast::TableName& name, Source source) {
  return resolve_name(name, /*is_type=*/true, source);
}

Task<DescriptorPtr> SessionCatalog::find_relation(const ast::TableName& name, Source source) {
  if (is_system_table(name)) co_return nullptr;
  co_return co_await resolve_name(name, /*is_type=*/false, source);
}

Task<DescriptorPtr> SessionCatalog::find_table(const ast::TableName& name, Source source) {
  const DescriptorPtr relation = co_await find_relation(name, source);
  if (relation && relation->kind == RelationKind::kIndex) {
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is an index)", name.name);
  }
  co_return make_queryable(relation);
}

Task<std::vector<DescriptorPtr>> SessionCatalog::find_tables(std::span<const ast::TableName> names,
                                                             Source source) {
  std::vector<DescriptorPtr> descriptors;
  std::set<std::pair<bool, QualifiedName>> visited_names;
  std::set<uint32_t> visited_oids;
  std::set<std::pair<std::string_view, std::string_view>> visited_functions;
  for (const ast::TableName& name : names) {
    if (name.is_field) continue;
    if (name.is_function) {
      if (source == Source::kCache && !can_name_stored_function(name)) continue;
      if (!visited_functions.emplace(name.schema, name.name).second) continue;
      std::vector<DescriptorPtr> routines = co_await find_routines(name, source);
      // The call can be a cast.
      if (routines.empty() && !is_builtin_function_name(get_session_functions(), name.name)) {
        if (DescriptorPtr type = co_await find_type(name, source))
          routines.push_back(std::move(type));
      }
      for (DescriptorPtr& routine : routines) {
        if (visited_oids.insert(routine->oid).second) descriptors.push_back(std::move(routine));
      }
      continue;
    }
    if (name.is_type && name.schema.empty() && find_type_by_name(name.name)) continue;
    if (!visited_names.insert({name.is_type, {name.schema, name.name}}).second) continue;
    DescriptorPtr descriptor =
        co_await (name.is_type ? find_type(name, source) : find_table(name, source));
    // A table is also the type of its rows.
    if (!descriptor && name.is_type) descriptor = co_await find_relation(name, source);
    if (!descriptor && name.is_type && name.name.size() > 1 && name.name.starts_with('_')) {
      const ast::TableName element_name{name.schema, name.name.substr(1), name.position, true};
      descriptor = co_await find_type(element_name, source);
    }
    if (descriptor && visited_oids.insert(descriptor->oid).second)
      descriptors.push_back(std::move(descriptor));
  }
  for (const ast::TableName& name : names) {
    if (!name.is_field || (source == Source::kCache && !has_cached_overloads(name.name)) ||
        is_table_column(name, names, descriptors) ||
        !visited_functions.emplace(name.schema, name.name).second)
      continue;
    for (DescriptorPtr& routine : co_await find_routines(name, source)) {
      if (visited_oids.insert(routine->oid).second) descriptors.push_back(std::move(routine));
    }
  }
  if (std::ranges::any_of(descriptors, has_stored_queries))
    co_await add_view_sources(descriptors, source);
  co_return descriptors;
}

bool SessionCatalog::can_name_stored_function(const ast::TableName& name) const {
  if (!name.schema.empty() && (name.schema != "public" || !is_extension_object(name.name)))
    return true;
  static const auto kSessionFunctionNames = [] {
    std::set<std::string_view> names;
    for (const SessionFunction& function : get_session_functions()) names.insert(function.name);
    return names;
  }();
  if (!is_builtin_function_name({}, name.name) && !kSessionFunctionNames.contains(name.name))
    return true;
  // See reject_builtin_override.
  return (std::ranges::count(get_search_path(), "pg_catalog") > 0 &&
          settings_.get_values().search_path.front() != "pg_catalog") ||
         has_cached_overloads(name.name);
}

bool SessionCatalog::has_cached_overloads(const std::string& name) const {
  return std::ranges::any_of(get_search_path(), [&](const std::string& schema) {
    const auto* cached =
        get_loop().descriptor_cache.find_entry(make_overload_key(database_oid_, {schema, name}));
    return cached != nullptr && !cached->overload_oids.empty();
  });
}

Task<std::vector<DescriptorPtr>> SessionCatalog::find_routines(const ast::TableName& name,
                                                               Source source) {
  ++unchecked_lookup_count_;
  std::vector<DescriptorPtr> routines;
  if (const std::string& own_schema = get_temporary_schema().name;
      is_temporary_schema(name.schema) && name.schema != own_schema) {
    if (name.schema != kTemporarySchemaAlias || own_schema.empty()) co_return routines;
    const ast::TableName own_name{.schema = own_schema, .name = name.name};
    co_return co_await find_routines(own_name, source);
  }
  if (!name.schema.empty()) co_await access_.require_schema_privilege(name.schema, kUsagePrivilege);
  for (const std::string& schema :
       name.schema.empty() ? get_search_path() : std::span(&name.schema, 1)) {
    if (is_system_schema(schema) || (is_temporary_schema(schema) && name.schema.empty()) ||
        std::ranges::count(routines, schema, &RelationDescriptor::schema) > 0)
      continue;
    CatalogKey key = make_overload_key(database_oid_, {schema, name.name});
    std::vector<DescriptorPtr> overloads = co_await list_overloads(std::move(key), source);
    if (overloads.empty()) continue;
    if (co_await access_.has_schema_privilege(schema, kUsagePrivilege))
      std::ranges::move(overloads, std::back_inserter(routines));
  }
  co_return routines;
}

Task<DescriptorPtr> SessionCatalog::find_routine(uint32_t oid) {
  co_return co_await find_object(oid);
}

Task<DescriptorPtr> SessionCatalog::lock_routine(
    std::shared_ptr<const ast::RoutineSelector> selector,
    absl::FunctionRef<Task<DescriptorPtr>()> resolve) {
  if (command_scope_ != nullptr && command_scope_->locked_routines_.contains(selector)) {
    const uint32_t oid = command_scope_->locked_routines_.at(selector);
    if (oid == 0) co_return nullptr;
    co_return co_await find_object(oid, Source::kCatalog);
  }
  const auto lock = [this](const DescriptorPtr& entry) { return lock_entry(get_oid_key(*entry)); };
  DescriptorPtr routine = co_await lock_resolved_entry(resolve, lock);
  if (command_scope_ != nullptr)
    command_scope_->locked_routines_[selector] = routine ? routine->oid : 0;
  co_return routine;
}

Task<> SessionCatalog::add_view_sources(std::vector<DescriptorPtr>& descriptors, Source source) {
  std::set<uint32_t> visited_oids;
  for (const DescriptorPtr& descriptor : descriptors) visited_oids.insert(descriptor->oid);
  for (size_t index = 0; index < descriptors.size(); ++index) {  // NOLINT(modernize-loop-convert)
    const DescriptorPtr view = descriptors[index];
    if (!has_stored_queries(view)) continue;
    std::vector<uint32_t> oids;
    for (const ViewSource* view_source : list_query_sources(*view))
      oids.push_back(view_source->oid);
    for (const ObjectReference& reference : view->references) {
      if (!reference.encoded_routine.empty()) oids.push_back(reference.oid);
    }
    for (const uint32_t oid : oids) {
      if (!visited_oids.insert(oid).second) continue;
      if (const DescriptorPtr entry = co_await find_object(oid, source))
        descriptors.push_back(make_queryable(entry));
    }
  }
}

Task<DescriptorPtr> SessionCatalog::open_table(const ast::TableName& name) {
  if (!co_await find_table(name, Source::kCatalog)) co_return nullptr;
  const auto lock = [this](DescriptorPtr table) { return lock_for_reading(std::move(table)); };
  co_return make_queryable(co_await resolve_and_lock(name, lock));
}

Task<DescriptorPtr> SessionCatalog::lock_for_reading(DescriptorPtr table) {
  co_await get_table_locks().lock_table(*table);
  co_return table;
}

Task<> SessionCatalog::lock_definition_types(std::span<const ast::TableName> names) {
  if (std::ranges::any_of(names, &ast::TableName::is_field)) {
    // Only the relations among `names` tell a function in field notation from a column.
    for (const DescriptorPtr& entry : co_await find_tables(names, Source::kCatalog)) {
      const auto is_called = [&](const ast::TableName& name) {
        return name.is_field && name.name == entry->name;
      };
      if (entry->kind == RelationKind::kRoutine && std::ranges::any_of(names, is_called))
        definition_types_.push_back(
            co_await lock_entry(get_oid_key(*entry), EntryLock::kReference));
    }
  }
  for (const ast::TableName& name : names) {
    if (name.is_field || (!name.is_type && !name.is_function)) continue;
    const std::vector<DescriptorPtr> types = co_await find_tables({&name, 1}, Source::kCatalog);
    for (const DescriptorPtr& entry : types)
      definition_types_.push_back(co_await lock_entry(get_oid_key(*entry), EntryLock::kReference));
  }
}

Task<DescriptorPtr> SessionCatalog::lock_table(const ast::TableName& name) {
  DescriptorPtr relation = co_await lock_relation(name);
  if (relation && relation->kind != RelationKind::kTable)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a table)", name.name);
  co_return relation;
}

Task<DescriptorPtr> SessionCatalog::lock_relation(const ast::TableName& name, EntryLock mode) {
  if (is_system_table(name)) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   R"(permission denied: "{}" is a system catalog)", name.name);
  }
  co_return co_await lock_name(name, /*is_type=*/false, mode);
}

Task<DescriptorPtr> SessionCatalog::lock_type(const ast::TableName& name) {
  return lock_name(name, /*is_type=*/true, EntryLock::kChange);
}

Task<DescriptorPtr> SessionCatalog::resolve_and_lock(const ast::TableName& name, EntryLocker lock) {
  const auto resolve = [&] { return resolve_name(name, name.is_type, Source::kCatalog); };
  co_return co_await lock_resolved_entry(resolve, lock);
}

Task<DescriptorPtr> SessionCatalog::lock_name(ast::TableName name, bool is_type, EntryLock mode) {
  name.is_type = is_type;
  const auto lock = [&](const DescriptorPtr& entry) {
    return lock_entry(get_oid_key(*entry), mode);
  };
  DescriptorPtr locked = co_await resolve_and_lock(name, lock);
  if (command_scope_ != nullptr)
    command_scope_->locked_names_[{is_type, {name.schema, name.name}}] = locked;
  co_return locked;
}

Task<DescriptorPtr> SessionCatalog::lock_namespace(CatalogKey key) {
  if (command_scope_ != nullptr && command_scope_->absent_keys_.contains(key)) co_return nullptr;
  DescriptorPtr entry = co_await lock_entry(key, EntryLock::kExclusive);
  if (!entry && command_scope_ != nullptr) command_scope_->absent_keys_.insert(std::move(key));
  co_return entry;
}

}  // namespace tessera
