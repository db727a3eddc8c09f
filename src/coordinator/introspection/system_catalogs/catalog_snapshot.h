#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "catalog/entry_types.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/schema/access_control/acl.h"
#include "coordinator/schema/catalog/descriptor_cache.h"
#include "types/record_type_scope.h"

namespace tessera {

inline constexpr uint32_t kSystemSchemaOid = 11;

// The OIDs of the catalogs that pg_depend and pg_description refer to.
inline constexpr uint32_t kTypeCatalogOid = 1247;
inline constexpr uint32_t kRoutineCatalogOid = 1255;
inline constexpr uint32_t kRelationCatalogOid = 1259;
inline constexpr uint32_t kDefaultCatalogOid = 2604;
inline constexpr uint32_t kTriggerCatalogOid = 2620;
inline constexpr uint32_t kPublicationCatalogOid = 6104;
inline constexpr uint32_t kPolicyCatalogOid = 3256;
inline constexpr uint32_t kConstraintCatalogOid = 2606;
inline constexpr uint32_t kSchemaCatalogOid = 2615;
inline constexpr uint32_t kRuleCatalogOid = 2618;
inline constexpr uint32_t kExtensionCatalogOid = 3079;

struct SchemaObject {
  uint32_t oid = 0;
  std::string_view name;
  // Null for a system schema.
  const RelationDescriptor* descriptor = nullptr;

  [[nodiscard]] uint32_t get_owner_oid() const {
    return descriptor == nullptr ? kBootstrapRoleOid : tessera::get_owner_oid(*descriptor);
  }
};

// A row of pg_class.
struct RelationObject {
  // The characters are those of pg_class.relkind.
  enum class Kind : char {
    kTable = 'r',
    kIndex = 'i',
    kSequence = 'S',
    kView = 'v',
    kCompositeType = 'c'
  };

  uint32_t oid = 0;
  std::string_view name;
  const SchemaObject* schema = nullptr;
  Kind kind = Kind::kTable;
  // For an index, that of its table.
  const RelationDescriptor* descriptor = nullptr;
  // Set for an index, which can be a primary key.
  const IndexDescriptor* index = nullptr;

  [[nodiscard]] bool is_system() const { return schema->descriptor == nullptr; }
  [[nodiscard]] bool is_primary_key() const { return oid == descriptor->primary_key_oid; }
  [[nodiscard]] bool has_rows() const { return kind == Kind::kTable || kind == Kind::kView; }
  // Its `kind` is kTable, although its relkind is 'm'.
  [[nodiscard]] bool is_materialized_view() const {
    return kind == Kind::kTable && descriptor->is_materialized_view();
  }
  [[nodiscard]] bool has_query() const { return kind == Kind::kView || is_materialized_view(); }
  [[nodiscard]] bool has_indexes() const {
    return !descriptor->primary_key.empty() || !descriptor->indexes.empty();
  }
  // PostgreSQL implements foreign keys with triggers, and psql shows none without this flag.
  [[nodiscard]] bool has_triggers() const {
    return !descriptor->triggers.empty() || !descriptor->foreign_keys.empty() ||
           !descriptor->referencing_keys.empty();
  }
  // For a view: pg_rewrite.oid.
  [[nodiscard]] uint32_t get_rule_oid() const { return oid + 1; }
  // The size of the descriptor's `columns` without tableoid.
  [[nodiscard]] uint32_t count_columns() const {
    return descriptor->columns.size() - (is_system() && kind == Kind::kTable ? 1 : 0);
  }
};

struct ConstraintObject {
  // The characters are those of pg_constraint.contype.
  enum class Kind : char {
    kCheck = 'c',
    kForeignKey = 'f',
    kPrimaryKey = 'p',
    kUnique = 'u',
    kExclusion = 'x'
  };

  uint32_t oid = 0;
  std::string_view name;
  Kind kind = Kind::kCheck;
  const RelationObject* table = nullptr;
  // The index of a key, or the one that a foreign key references.
  const RelationObject* index = nullptr;
  const CheckConstraint* check = nullptr;
  const ForeignKey* foreign_key = nullptr;
  const RelationObject* referenced_table = nullptr;

  [[nodiscard]] ConstraintTiming get_timing() const {
    if (kind == Kind::kUnique || kind == Kind::kExclusion) return index->index->timing;
    return foreign_key == nullptr ? ConstraintTiming::kNotDeferrable : foreign_key->timing;
  }
};

// A column's DEFAULT or GENERATED expression.
struct DefaultObject {
  uint32_t oid = 0;
  const RelationObject* table = nullptr;
  uint32_t column_index = 0;
};

struct TypeObject {
  uint32_t oid = 0;
  std::string_view name;
  const SchemaObject* schema = nullptr;
  TypeId id = TypeId::kNone;
  // The entry that defines a named type, but not its array. `id` of a row type has no fields.
  const RelationDescriptor* descriptor = nullptr;
  // pg_type.typrelid.
  uint32_t relation_oid = 0;
};

struct RoutineObject {
  const SchemaObject* schema = nullptr;
  const RelationDescriptor* descriptor = nullptr;
};

struct DomainConstraintObject {
  const TypeObject* domain = nullptr;
  const DomainCheck* check = nullptr;
};

// Returns pg_class.oid for an entry with columns.
inline uint32_t get_relation_oid(const RelationDescriptor& entry) {
  return entry.oid + (entry.kind == RelationKind::kType ? 2 : 0);
}

struct CachedRows {
  // Null until a statement has needed all rows.
  std::shared_ptr<const SystemRows> rows;
  // How often the rows of only a few relations have been written instead.
  int partial_write_count = 0;
  // For SystemTable::shows_statistics: StatisticsCache::get_sample_count before `rows` were
  // written.
  uint64_t sample_count = 0;
};

// Objects with stable addresses, in the order of their OIDs.
template <typename Object>
using ObjectMap = std::map<uint32_t, Object>;

template <typename Object>
const Object* find_object(const ObjectMap<Object>& objects, int64_t oid) {
  const auto entry = objects.find(oid);
  return entry == objects.end() ? nullptr : &entry->second;
}

// The objects of one database at one time, built-in ones included, as PostgreSQL's catalogs divide
// them. Lookups return null if there is no such object. Only `cached_rows` changes.
class CatalogSnapshot {
 public:
  // `entries` are all entries of the database.
  explicit CatalogSnapshot(std::vector<DescriptorPtr> entries);
  CatalogSnapshot(const CatalogSnapshot&) = delete;
  CatalogSnapshot& operator=(const CatalogSnapshot&) = delete;

  [[nodiscard]] const std::vector<DescriptorPtr>& get_stored_entries() const {
    return stored_entries_;
  }
  // The same, with the result of describe_partitions.
  [[nodiscard]] const std::vector<DescriptorPtr>& get_entries() const { return entries_; }
  // Returns the parent of a partition, or the index, constraint or trigger that `oid` is inherited
  // from. Otherwise 0.
  [[nodiscard]] uint32_t get_parent_oid(uint32_t oid) const {
    const auto parent = parent_oids_.find(oid);
    return parent != parent_oids_.end() ? parent->second : 0;
  }
  // The same, with the sequences that views read converted by make_queryable.
  [[nodiscard]] const std::vector<DescriptorPtr>& get_queryable_entries() const {
    return queryable_entries_;
  }
  [[nodiscard]] std::span<const DescriptorPtr> get_type_entries() const { return type_entries_; }
  [[nodiscard]] const SchemaObject* find_schema(std::string_view name) const;
  [[nodiscard]] const RelationObject* find_relation(std::string_view schema,
                                                    std::string_view name) const;
  [[nodiscard]] const TypeObject* find_type(std::string_view schema, std::string_view name) const;
  // Returns the sequence of a serial or identity column.
  [[nodiscard]] const RelationObject* find_identity_sequence(const RelationObject& table,
                                                             std::string_view column_name) const;

  ObjectMap<SchemaObject> schemas;
  ObjectMap<RelationObject> relations;
  ObjectMap<ConstraintObject> constraints;
  ObjectMap<TypeObject> types;
  ObjectMap<DomainConstraintObject> domain_constraints;
  ObjectMap<RoutineObject> routines;
  // The same by name, without the schema.
  std::multimap<std::string_view, const RelationDescriptor*> routines_by_name;
  std::vector<DefaultObject> defaults;
  // By table, SessionCatalog::get_scope_id and revision of the roles.
  mutable absl::flat_hash_map<std::tuple<RelationId, uint64_t, uint64_t>, CachedRows> cached_rows;

 private:
  using NameKey = std::pair<std::string_view, std::string_view>;

  void add_schema(SchemaObject schema);
  const RelationObject& add_relation(RelationObject relation);
  void add_type(TypeId id, const SchemaObject* schema, const RelationDescriptor* descriptor);
  void add_entry_type(const RelationDescriptor& entry, const SchemaObject* schema);
  void add_entry(const DescriptorPtr& entry);
  void add_table(const RelationObject& table);
  void add_index(const RelationObject& table, const IndexDescriptor& index);
  void add_foreign_key(const RelationObject& table, const ForeignKey& key);

  std::vector<DescriptorPtr> stored_entries_;
  std::vector<DescriptorPtr> entries_;
  absl::flat_hash_map<uint32_t, uint32_t> parent_oids_;
  std::vector<DescriptorPtr> queryable_entries_;
  std::vector<DescriptorPtr> type_entries_;
  RecordTypeReferences row_types_;
  std::deque<IndexDescriptor> primary_keys_;
  absl::flat_hash_map<std::string_view, const SchemaObject*> schemas_by_name_;
  absl::flat_hash_map<NameKey, const RelationObject*> relations_by_name_;
  absl::flat_hash_map<NameKey, const TypeObject*> types_by_name_;
  absl::flat_hash_set<uint32_t> default_oids_;
  // By the OID of the owning table.
  std::multimap<uint32_t, const RelationObject*> owned_sequences_;
};

// Returns an OID for part `number` of the object `owner_oid`, which has none of its own, and adds
// it to `used_oids`. It depends on the other objects only if their hashes collide.
uint32_t derive_oid(uint32_t owner_oid, uint64_t number, absl::flat_hash_set<uint32_t>& used_oids);

// PostgreSQL does not show the nextval call of an identity column.
inline bool has_visible_default(const ColumnDescriptor& column) {
  return !column.default_expression.empty() && !column.is_dropped &&
         column.identity == ColumnIdentity::kNone;
}

// Returns the columns of those keys of `index` that are not expressions.
std::vector<uint32_t> list_key_columns(const IndexDescriptor& index);

}  // namespace tessera
