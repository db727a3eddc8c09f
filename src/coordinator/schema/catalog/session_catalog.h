#pragma once

#include <span>
#include <string>
#include <vector>

#include "coordinator/schema/catalog/catalog_store.h"
#include "coordinator/schema/locks/access_share_locks.h"

namespace tessera {

namespace ast {
struct RoutineSelector;
}
class SessionAccess;

// Resolves the names of one session in its database and through its search_path.
class SessionCatalog : public CatalogStore {
 public:
  using Stamp = std::array<uint64_t, 3>;

  // Spans one command. A name that the command has locked, or has tried to lock, keeps its meaning,
  // so the command changes exactly the objects for which it was authorized.
  class [[nodiscard]] CommandScope {
   public:
    explicit CommandScope(SessionCatalog& catalog)
        : catalog_(catalog), outer_scope_(std::exchange(catalog.command_scope_, this)) {}
    CommandScope(const CommandScope&) = delete;
    CommandScope& operator=(const CommandScope&) = delete;
    ~CommandScope() { catalog_.command_scope_ = outer_scope_; }

   private:
    friend class SessionCatalog;

    SessionCatalog& catalog_;
    CommandScope* outer_scope_;
    // By whether it is a type's, and the name as written. Null if there was no such entry.
    std::map<std::pair<bool, QualifiedName>, DescriptorPtr> locked_names_;
    // The schemas and databases that did not exist.
    std::set<CatalogKey> absent_keys_;
    // The OIDs that lock_routine has found, or 0.
    std::map<std::shared_ptr<const ast::RoutineSelector>, uint32_t> locked_routines_;
  };

  SessionCatalog(LoopContext& loop, const SessionSettings& settings,
                 SessionTransaction& transaction, SessionAccess& access,
                 AccessShareLocks& table_locks)
      : CatalogStore(loop, transaction, table_locks),
        settings_(settings),
        access_(access),
        database_name_(loop.options.database) {}
  SessionCatalog(const SessionCatalog&) = delete;
  SessionCatalog& operator=(const SessionCatalog&) = delete;
  ~SessionCatalog();

  // Call it at most once, before the first statement. Throws 3D000.
  Task<> select_database(std::string name);
  void select_database(uint32_t oid, std::string name);

  [[nodiscard]] uint32_t get_database_oid() const { return database_oid_; }
  [[nodiscard]] Collation get_default_collation() const { return default_collation_; }
  [[nodiscard]] const std::string& get_database_name() const { return database_name_; }
  [[nodiscard]] CatalogKey make_key(QualifiedName name) const {
    return {database_oid_, std::move(name.schema), std::move(name.name)};
  }
  [[nodiscard]] CatalogKey make_oid_key(uint32_t oid) const {
    return {.database_oid = database_oid_, .oid = oid};
  }

  // Identifies the session's NameScope within its event loop.
  [[nodiscard]] uint64_t get_scope_id() const;
  // While the result does not change, this session's names resolve to the same tables. Returns 0 if
  // the transaction has changed the catalog, or cannot trust the caches after a lock wait.
  [[nodiscard]] uint64_t get_generation() const {
    if (has_changes() || get_table_locks().has_waited()) return 0;
    const std::pair inputs(get_loop().descriptor_cache.get_generation(), get_scope_id());
    if (std::exchange(generation_inputs_, inputs) != inputs) ++generation_;
    return generation_;
  }
  // The same, but valid in those transactions too.
  [[nodiscard]] Stamp get_stamp() const {
    return {get_loop().descriptor_cache.get_generation(), get_scope_id(),
            get_change_count() + get_table_locks().get_wait_count()};
  }
  // Takes ACCESS SHARE on `relations`, which were resolved after get_stamp returned `stamp`.
  // Returns false if they can have changed before they were locked. The caller must then resolve
  // them again. If one has lost its name, the locks of this call are released.
  Task<bool> lock_resolved_relations(std::span<const DescriptorPtr> relations, Stamp stamp);
  // Counts the lookups whose result no shard would find to be stale: those of entries other than
  // tables, and those that passed over a schema.
  [[nodiscard]] uint64_t get_unchecked_lookup_count() const { return unchecked_lookup_count_; }

  // Returns search_path with "$user" replaced and the temporary schema added. The schemas need not
  // exist.
  [[nodiscard]] std::span<const std::string> get_search_path() const;
  // Returns those that exist, without duplicates. The temporary schema is among them only if
  // search_path lists it, and is created if it is the first.
  Task<std::vector<std::string>> list_current_schemas();
  Task<bool> has_schema(std::string name);
  // Returns an entry of `kind` that has only its key, kind and owner. Throws 3F000 or 42501 if the
  // schema of `name`, or without one the first of search_path, cannot take it.
  Task<RelationDescriptor> prepare_entry(const ast::TableName& name, RelationKind kind);
  // These two hide the functions of CatalogStore. They require USAGE on the types of the columns of
  // a new table or view, and of those that a view gains. A new entry retains its owner.
  Task<DescriptorPtr> insert_entry(RelationDescriptor entry);
  Task<DescriptorPtr> replace_entry(const RelationDescriptor& old_entry, RelationDescriptor entry);
  // Creates the temporary schema if necessary, and returns its name.
  Task<std::string> open_temporary_schema();
  // Returns table[_column]_label, with a number if `schema` or `excluded_names` has that name.
  // `dropped_name` counts as absent from `schema`.
  Task<std::string> choose_relation_name(std::string schema, std::string table, std::string column,
                                         std::string label,
                                         std::vector<std::string> excluded_names = {},
                                         std::string dropped_name = {});

  // Returns all entries of the database, schemas included.
  Task<std::vector<DescriptorPtr>> list_entries() { return list_entries(database_oid_); }
  using CatalogStore::list_entries;

  // Returns the object of the session's database with this OID, or null if the catalog has none.
  Task<DescriptorPtr> find_object(uint32_t oid, Source source = Source::kCache);
  // Returns the table, view, sequence or index, or null. A system catalog also gives null.
  Task<DescriptorPtr> find_relation(const ast::TableName& name, Source source = Source::kCache);
  Task<DescriptorPtr> find_type(const ast::TableName& name, Source source = Source::kCache);
  // Like find_relation, but throws 42809 for an index, and describes a sequence as a view.
  Task<DescriptorPtr> find_table(const ast::TableName& name, Source source = Source::kCache);
  // Returns the tables, views and named types among `names`, and those that the views use, without
  // duplicates.
  Task<std::vector<DescriptorPtr>> find_tables(std::span<const ast::TableName> names,
                                               Source source = Source::kCache);

  // Returns the routines called `name`, in the order of their schemas in search_path.
  Task<std::vector<DescriptorPtr>> find_routines(const ast::TableName& name, Source source);
  // Like find_object, for a routine.
  Task<DescriptorPtr> find_routine(uint32_t oid);

  // Appends the relations that the views among `descriptors` use, transitively.
  Task<> add_view_sources(std::vector<DescriptorPtr>& descriptors, Source source);
  // Like find_table, but also takes ACCESS SHARE, and returns the definition under that lock.
  Task<DescriptorPtr> open_table(const ast::TableName& name);

  // Locks the named types among `names` for a DDL statement, which binds its type names with them.
  Task<> lock_definition_types(std::span<const ast::TableName> names);
  [[nodiscard]] std::span<const DescriptorPtr> get_definition_types() const {
    return definition_types_;
  }
  void replace_definition_type(size_t index, DescriptorPtr entry) {
    definition_types_[index] = std::move(entry);
  }
  void clear_definition_types() { definition_types_.clear(); }

  // Calls `lock` for the relation, or with `name.is_type` the type, that `name` means once it is
  // locked, and returns that entry or null: see lock_resolved_entry. The functions below use it.
  Task<DescriptorPtr> resolve_and_lock(const ast::TableName& name, EntryLocker lock);
  // Like find_relation, but with lock_entry. Throws 42501 for a system catalog.
  Task<DescriptorPtr> lock_relation(const ast::TableName& name,
                                    EntryLock mode = EntryLock::kChange);
  // The same, but throws 42809 unless the result is null or a table.
  Task<DescriptorPtr> lock_table(const ast::TableName& name);
  // Like find_type, but with lock_entry.
  Task<DescriptorPtr> lock_type(const ast::TableName& name);
  // Locks the result of `resolve`, which is the routine that `selector` means, or null.
  Task<DescriptorPtr> lock_routine(std::shared_ptr<const ast::RoutineSelector> selector,
                                   absl::FunctionRef<Task<DescriptorPtr>()> resolve);
  // Calls lock_entry for a schema or a database that a command names.
  Task<DescriptorPtr> lock_namespace(CatalogKey key);
  // Throws 3F000 if `name` has a schema that does not exist.
  Task<> check_schema(const ast::TableName& name);

 private:
  // False for a built-in name of which no overload is cached, so that most statements do not depend
  // on the catalog's shard. A call that no built-in function accepts is resolved with kCatalog.
  [[nodiscard]] bool can_name_stored_function(const ast::TableName& name) const;
  // Whether the cache has a function `name` in the search path.
  [[nodiscard]] bool has_cached_overloads(const std::string& name) const;
  // Returns the first type, or the first relation, that is called `name` in its schemas.
  Task<DescriptorPtr> search_schemas(const ast::TableName& name, bool is_type, Source source);
  Task<DescriptorPtr> resolve_name(const ast::TableName& name, bool is_type, Source source);
  // Takes ACCESS SHARE, and returns `table`.
  Task<DescriptorPtr> lock_for_reading(DescriptorPtr table);
  Task<DescriptorPtr> lock_name(ast::TableName name, bool is_type, EntryLock mode);

  CommandScope* command_scope_ = nullptr;
  const SessionSettings& settings_;
  SessionAccess& access_;
  std::string database_name_;
  uint32_t database_oid_ = kInitialDatabaseOid;
  Collation default_collation_ = Collation::kDefault;
  // Unique in the cluster, or 0.
  uint64_t temporary_schema_id_ = 0;
  uint64_t unchecked_lookup_count_ = 0;
  std::vector<DescriptorPtr> definition_types_;
  // The last results of get_scope_id and get_generation, and their inputs.
  mutable NameScope scope_;
  mutable uint64_t scope_id_ = 0;
  mutable std::pair<uint64_t, uint64_t> generation_inputs_;
  mutable uint64_t generation_ = 0;
  // The last result of get_search_path, and the scope that it is for.
  mutable std::vector<std::string> search_path_;
  mutable uint64_t search_path_scope_id_ = 0;
};

inline ast::TableName make_table_name(QualifiedName name) {
  return {.schema = std::move(name.schema), .name = std::move(name.name)};
}

// Returns `entry` as a query reads it: a sequence is a view of its position. It can be null.
DescriptorPtr make_queryable(const DescriptorPtr& entry);

// Parses a name as the regclass type does.
ast::TableName parse_table_name(std::string_view text);
// The inverse, which always has the schema.
std::string format_qualified_name(const QualifiedName& name);
bool is_system_schema(std::string_view name);
SqlError make_undefined_table_error(const ast::TableName& table);
SqlError make_undefined_schema_error(std::string_view name);
SqlError make_undefined_column_error(const RelationDescriptor& relation, std::string_view name);

}  // namespace tessera
