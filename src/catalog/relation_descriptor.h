#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "catalog/object_definitions.h"
#include "catalog/partitioning.h"
#include "catalog/privileges.h"
#include "common/ids.h"
#include "types/data_type.h"
#include "types/value.h"

namespace tessera {

// The numbers are stored.
enum class ColumnIdentity : uint8_t { kNone = 0, kByDefault = 1, kAlways = 2 };

struct ColumnDescriptor {
  std::string name;
  DataType type;
  // Also true for every column of the primary key.
  bool is_not_null = false;
  // The DEFAULT expression as stored text (sql/plan/stored_text.h), or empty.
  std::string default_expression;
  // Concurrent increments share the row's lock (docs/guide/escrow.md). Ignored for a key column.
  bool is_escrow = false;
  // The default of an identity column calls nextval.
  ColumnIdentity identity = ColumnIdentity::kNone;
  // A dropped column keeps its index in the row, and is invisible to SQL.
  bool is_dropped = false;
  // `default_expression` is that of GENERATED ALWAYS AS, over the other columns.
  bool is_generated = false;
  std::string comment{};
  // The column privileges, which add to those of the relation.
  Acl acl{};

  // Unlike the equality of DataType, this includes the version of the domain.
  bool operator==(const ColumnDescriptor& other) const {
    const auto tie_members = [](const ColumnDescriptor& column) {
      return std::tie(column.name, column.type, column.type.domain, column.is_not_null,
                      column.default_expression, column.is_escrow, column.identity,
                      column.is_dropped, column.is_generated, column.comment, column.acl);
    };
    return tie_members(*this) == tie_members(other);
  }
};

struct CheckConstraint {
  std::string name;
  // A boolean expression over the table's columns, as stored text.
  std::string expression;
  uint32_t oid = 0;
  // False after NOT VALID.
  bool is_validated = true;
  // The partition that has declared it, or 0 for the root. It applies to that subtree.
  uint32_t partition_oid = 0;

  bool operator==(const CheckConstraint&) const = default;
};

// The numbers are stored.
enum class ConstraintTiming : uint8_t { kNotDeferrable = 0, kImmediate = 1, kDeferred = 2 };

struct IndexKey {
  // An index in RelationDescriptor::columns, unless the key is an expression.
  std::optional<uint32_t> column;
  // Stored text, or empty.
  std::string expression;
  bool is_descending = false;
  bool has_nulls_first = false;
  // As written, or empty. Only the operator class of an inverted index has an effect.
  std::string operator_class;
  std::string collation{};
  // WITH && in an exclusion constraint. Its other keys have WITH =.
  bool tests_overlap = false;

  bool operator==(const IndexKey&) const = default;
};

// The numbers are stored.
enum class IndexState : uint8_t {
  kValid = 0,
  // Writers maintain it, but entries of older rows can be missing.
  kBuilding = 1,
  // Writers only delete its entries: the first state of a concurrent build, and that of a failed
  // one.
  kDeleteOnly = 2,
  // A concurrent drop passes through these two. Writers treat them like kBuilding and kDeleteOnly,
  // but the index keeps its version on the shards, for the readers of the earlier state.
  kDropping = 3,
  kDroppingDeleteOnly = 4,
};

// A secondary index. It is in its table's schema.
struct IndexDescriptor {
  // The relation that stores the entries.
  RelationId id = 0;
  // pg_class.oid.
  uint32_t oid = 0;
  std::string name;
  std::vector<IndexKey> keys;
  // The WHERE clause of a partial index as stored text, or empty.
  std::string predicate;
  bool is_unique = false;
  // It implements a constraint of the same name.
  bool is_constraint = false;
  // NULLS NOT DISTINCT.
  bool has_equal_nulls = false;
  // USING hash, which is stored like any other index.
  bool is_hash = false;
  // USING gin, or with `is_gist` USING gist, which is stored alike. See sql/plan/inverted_tokens.h.
  bool is_inverted = false;
  bool is_gist = false;
  // WITH (global = true). See is_global_index.
  bool has_global_option = false;
  IndexState state = IndexState::kValid;
  // INCLUDE. The entries do not store these columns.
  std::vector<uint32_t> included_columns;
  ConstraintTiming timing = ConstraintTiming::kNotDeferrable;
  // An earlier release has computed its entries, with functions whose results can have changed.
  // Until it is rebuilt, no query reads it, and writers maintain it only if it is unique.
  bool has_outdated_entries = false;
  // The names and values of PostgreSQL's storage parameters, which have no effect.
  std::vector<std::pair<std::string, std::string>> storage_options{};
  // EXCLUDE USING gist, which also has `is_unique` and `is_constraint`. No query reads it.
  bool is_exclusion = false;
  // As in CheckConstraint.
  uint32_t partition_oid = 0;

  bool operator==(const IndexDescriptor&) const = default;

  [[nodiscard]] bool is_deferrable() const { return timing != ConstraintTiming::kNotDeferrable; }
  [[nodiscard]] bool is_delete_only() const {
    return state == IndexState::kDeleteOnly || state == IndexState::kDroppingDeleteOnly;
  }
  // A transaction can store conflicting entries, which it verifies after the statement or later.
  [[nodiscard]] bool is_verified_later() const { return is_deferrable() || is_exclusion; }
  [[nodiscard]] bool has_unique_entries() const { return is_unique && !is_verified_later(); }
  [[nodiscard]] std::optional<size_t> find_overlap_key() const {
    const auto key = std::ranges::find(keys, true, &IndexKey::tests_overlap);
    return key != keys.end() ? std::optional<size_t>(key - keys.begin()) : std::nullopt;
  }
};

// The characters are those of pg_constraint.confdeltype, and are stored.
enum class ReferentialAction : char {
  kNoAction = 'a',
  kRestrict = 'r',
  kCascade = 'c',
  kSetNull = 'n',
  kSetDefault = 'd',
};

struct ForeignKey {
  std::string name;
  // Indexes in the columns of the referencing and of the referenced table, pairwise.
  std::vector<uint32_t> columns;
  std::vector<uint32_t> referenced_columns;
  uint32_t referenced_table_oid = 0;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  bool is_match_full = false;
  ConstraintTiming timing = ConstraintTiming::kNotDeferrable;
  // False after NOT VALID: older rows can violate it.
  bool is_validated = true;
  // The subset of `columns` that ON DELETE SET NULL or SET DEFAULT assigns. Empty means all.
  std::vector<uint32_t> delete_set_columns;
  uint32_t oid = 0;
  // The primary key or unique index of the referenced table on which it depends.
  uint32_t index_oid = 0;
  // As in CheckConstraint.
  uint32_t partition_oid = 0;

  bool operator==(const ForeignKey&) const = default;
};

// A copy of a foreign key in the table that it references.
struct ReferencingKey {
  uint32_t table_oid = 0;
  ForeignKey key;

  bool operator==(const ReferencingKey&) const = default;
};

// The bits of pg_trigger.tgtype. A trigger without kBeforeTrigger and kInsteadTrigger runs AFTER.
using TriggerType = uint8_t;
inline constexpr TriggerType kRowTrigger = 1;
inline constexpr TriggerType kBeforeTrigger = 2;
inline constexpr TriggerType kInsertEvent = 4;
inline constexpr TriggerType kDeleteEvent = 8;
inline constexpr TriggerType kUpdateEvent = 16;
inline constexpr TriggerType kTruncateEvent = 32;
inline constexpr TriggerType kInsteadTrigger = 64;

struct TriggerDescriptor {
  std::string name;
  // The constraint of a constraint trigger has the next OID.
  uint32_t oid = 0;
  uint32_t function_oid = 0;
  TriggerType type = 0;
  // pg_trigger.tgenabled: it fires on the origin ('O'), a replica ('R'), always ('A') or never
  // ('D').
  char firing_mode = 'O';
  std::vector<std::string> arguments;
  // UPDATE OF.
  std::vector<uint32_t> columns;
  // WHEN as stored text over the rows "old" and "new", or empty.
  std::string condition;
  // The names of the transition tables, or empty.
  std::string old_table_name;
  std::string new_table_name;
  bool is_constraint = false;
  ConstraintTiming timing = ConstraintTiming::kNotDeferrable;
  // As in CheckConstraint.
  uint32_t partition_oid = 0;

  bool operator==(const TriggerDescriptor&) const = default;

  // `kind` has the bits for the level and the timing, and any of `events` suffices.
  [[nodiscard]] bool matches_type(TriggerType kind, TriggerType events) const {
    return (type & (kRowTrigger | kBeforeTrigger | kInsteadTrigger)) == kind &&
           (type & events) != 0;
  }
  [[nodiscard]] bool has_transition_table() const {
    return !old_table_name.empty() || !new_table_name.empty();
  }
};

// The characters are those of pg_policy.polcmd, and are stored.
enum class PolicyCommand : char {
  kAll = '*',
  kSelect = 'r',
  kInsert = 'a',
  kUpdate = 'w',
  kDelete = 'd',
};

// A row security policy. Each condition is stored like the query of a view, as
// SELECT FROM table WHERE condition, which is empty if the clause is absent.
struct PolicyDescriptor {
  std::string name;
  uint32_t oid = 0;
  PolicyCommand command = PolicyCommand::kAll;
  bool is_permissive = true;
  // Can include kPublicRoleOid.
  std::vector<uint32_t> role_oids{};
  ViewDefinition using_condition{};
  ViewDefinition check_condition{};

  bool operator==(const PolicyDescriptor&) const = default;
};

// Where the rows of a relation are stored.
struct RelationPlacement {
  enum class Kind : uint8_t {
    // All rows are on `shard_id`, the only shard that has the relation.
    kSingleShard,
    // Every shard has the relation. A row is on get_shard_for_value of its `distribution_column`.
    kHashDistributed,
  };
  Kind kind = Kind::kSingleShard;
  ShardId shard_id = 0;
  // An index in RelationDescriptor::columns.
  uint32_t distribution_column = 0;
  // With kSingleShard: joins can send the rows to the workers (docs/reference/reference-tables.md).
  bool is_reference = false;

  bool operator==(const RelationPlacement&) const = default;
};

// A relation, index, named type or function whose OID is in stored text.
struct ObjectReference {
  uint32_t oid = 0;
  // The table of an index, `oid` for another relation, and 0 for a named type.
  uint32_t relation_oid = 0;
  // The current version of the named type.
  TypeId named_type = TypeId::kNone;
  // A copy of the function's descriptor, so that binding the text needs no catalog.
  std::string encoded_routine{};
  // In a view, once the function's result has gained fields: the number of those that it sees.
  std::optional<uint32_t> original_field_count{};

  bool operator==(const ObjectReference&) const = default;
};

// The numbers are stored. Only a table is on shards.
enum class RelationKind : uint8_t {
  kTable = 0,
  kSequence = 1,
  kView = 2,
  kIndex = 3,
  kType = 4,
  // These two have an empty `schema`, and a database has no `database_oid`.
  kSchema = 5,
  kDatabase = 6,
  kRoutine = 7,
  // The stored entry of a partition, which points to its root. Lookups return a kTable instead.
  kPartition = 40,
  // The one entry that has all roles.
  kRoleList = 32,
  // These two have an empty `schema`.
  kPublication = 33,
  kSubscription = 34,
};

// The characters are those of pg_class.relreplident, and are stored.
enum class ReplicaIdentity : char { kDefault = 'd', kNothing = 'n', kFull = 'f', kIndex = 'i' };

// Where the rows came from that a table had when it got its present `id`.
struct StorageOrigin {
  // The previous `id`, or 0 if the table was created or truncated.
  RelationId predecessor_id = 0;
  // The rows are copies of the predecessor's. Otherwise they are new, and the predecessor had none.
  bool is_rewrite = false;
  // For a sequence, the position at which ALTER SEQUENCE has started its state. It applies if an
  // abandonment has lost that state.
  std::optional<int64_t> last_value{};
  bool is_called = false;

  bool operator==(const StorageOrigin&) const = default;
};

// The characters are those of pg_class.relpersistence, and are stored.
enum class RelationPersistence : char { kPermanent = 'p', kUnlogged = 'u', kTemporary = 't' };

// In SQL, this name stands for the session's temporary schema, whose own name starts with it.
inline constexpr std::string_view kTemporarySchemaAlias = "pg_temp";
inline bool is_temporary_schema(std::string_view name) {
  return name.starts_with(kTemporarySchemaAlias);
}

// Each allocated OID is a multiple of this. The numbers up to the next one are for the objects that
// exist with it: an index's constraint has the index's OID plus 1.
inline constexpr uint32_t kOidStride = 4;

// The definition of one version of a table, or another entry of the catalog. Immutable once shared.
struct RelationDescriptor {
  RelationId id = 0;
  // At least 1, except for built-in relations.
  uint64_t version = 0;
  std::string name;
  std::vector<ColumnDescriptor> columns;
  // Indexes in `columns`, in key order. Empty if the table has no primary key.
  std::vector<uint32_t> primary_key;
  std::string primary_key_name;
  // Sorted by name, which is the order of evaluation.
  std::vector<CheckConstraint> check_constraints;
  RelationPlacement placement;
  std::string schema = "public";
  // pg_class.oid, at least 16384. Unlike `id`, it survives rewrites of the table.
  uint32_t oid = 0;
  std::vector<IndexDescriptor> indexes;
  // The relation that stores the global entries of a primary key without the distribution column.
  RelationId primary_key_index_id = 0;
  std::vector<ForeignKey> foreign_keys;
  // The foreign keys to this table, its own included, in order of creation.
  std::vector<ReferencingKey> referencing_keys;
  RelationKind kind = RelationKind::kTable;
  // The alternative that belongs to `kind`.
  ObjectDefinition definition{};
  uint32_t database_oid = 0;
  // The OID of the index called `primary_key_name`.
  uint32_t primary_key_oid = 0;
  RelationPersistence persistence = RelationPersistence::kPermanent;
  StorageOrigin origin{};
  ReplicaIdentity replica_identity = ReplicaIdentity::kDefault;
  // For ReplicaIdentity::kIndex. The index can have been dropped.
  uint32_t replica_identity_index_oid = 0;
  // WITH (name = value).
  std::map<std::string, std::string> options;
  // COMMENT ON, by the OID of this entry or of one of its indexes and constraints.
  std::map<uint32_t, std::string> comments;
  // By column index, the values in rows that were stored before ADD COLUMN. Later columns are NULL.
  Row missing_values;
  // 0 for the default owner, which an entry from before roles existed has.
  uint32_t owner_oid = 0;
  // Absent while the privileges are the default ones.
  std::optional<Acl> acl = std::nullopt;
  // Incremented by DDL that could not wait for the readers on every coordinator. A
  // transaction that has used the table with a lower count cannot use it again.
  uint32_t lock_revocation_count = 0;
  std::vector<ObjectReference> references{};
  // Distinguishes objects that share a schema and a name, such as the overloads of a function or
  // the triggers of different tables. Empty for relations and types.
  std::string name_qualifier{};
  // The defaults, checks and index expressions that statements evaluate, by a hash of their text
  // and types: see sql/binder/bound_form.h.
  std::map<uint64_t, std::string> bound_expressions{};
  // Sorted by name, which is the order of firing.
  std::vector<TriggerDescriptor> triggers{};
  // After DISABLE TRIGGER ALL, changes of this table's rows cause no check or action of these.
  std::vector<uint32_t> disabled_foreign_key_oids{};
  // The ClusterMap::lost_id_block at which its global indexes were last compared with its rows.
  uint64_t verified_id_block = 0;
  // IndexDescriptor::storage_options of the primary key.
  std::vector<std::pair<std::string, std::string>> primary_key_options{};
  // ENABLE and FORCE ROW LEVEL SECURITY.
  bool has_row_security = false;
  bool forces_row_security = false;
  // Sorted by name.
  std::vector<PolicyDescriptor> policies{};
  // Set for a partitioned table and for its partitions: see partition_tables.h.
  Partitioning partitioning{};
  // Only the descriptors in plans have another one.
  PartitionScope partition_scope = PartitionScope::kSubtree;
  // The stored text of the defaults that differ from the parent's, by partition and column index.
  std::map<std::pair<uint32_t, uint32_t>, std::string> partition_defaults{};

  bool operator==(const RelationDescriptor&) const = default;

  [[nodiscard]] RelationVersion get_relation_version() const { return {id, version}; }
  [[nodiscard]] QualifiedName get_qualified_name() const { return {schema, name}; }
  // For another kind of object, these return an empty definition, null, 0 or kNone.
  template <typename Definition>
  [[nodiscard]] const Definition& get_definition() const {
    static const Definition kEmptyDefinition;
    const auto* stored = std::get_if<Definition>(&definition);
    return stored != nullptr ? *stored : kEmptyDefinition;
  }
  [[nodiscard]] const ViewDefinition& get_view() const { return get_definition<ViewDefinition>(); }
  [[nodiscard]] bool is_materialized_view() const { return get_view().is_materialized; }
  [[nodiscard]] const RoutineDefinition& get_routine() const {
    return get_definition<RoutineDefinition>();
  }
  // Those of a view or a routine.
  [[nodiscard]] const std::vector<ViewSource>& get_sources() const {
    return kind == RelationKind::kRoutine ? get_routine().sources : get_view().sources;
  }
  // The stored text of a view or of a bound body, or an empty string.
  [[nodiscard]] const std::string& get_query_text() const {
    return get_routine().has_bound_body ? get_routine().body : get_view().query;
  }
  [[nodiscard]] const SequenceDefinition* find_sequence() const {
    return std::get_if<SequenceDefinition>(&definition);
  }
  [[nodiscard]] uint32_t get_indexed_table_oid() const {
    return get_definition<IndexLocation>().table_oid;
  }
  [[nodiscard]] TypeId get_defined_type() const { return get_definition<TypeEntry>().type; }

  // The OID of the entry that stores the table, which is also that of its table locks.
  [[nodiscard]] uint32_t get_root_oid() const {
    return partitioning ? partitioning.get_root_oid() : oid;
  }
  [[nodiscard]] bool is_partition() const { return get_root_oid() != oid; }
  // Whether PARTITION BY has created it.
  [[nodiscard]] bool is_partitioned() const {
    return partitioning && !partitioning.get_partition(oid).is_leaf();
  }
  // Whether `table_oid` is this table or one of its partitions, which have the same columns.
  [[nodiscard]] bool contains_table(uint32_t table_oid) const {
    return table_oid == oid || (partitioning.find_partition(table_oid) != nullptr &&
                                partitioning.is_within(table_oid, oid));
  }
  // These three take the `partition_oid` of an index, a constraint or a trigger.
  [[nodiscard]] uint32_t get_declaring_oid(uint32_t partition_oid) const {
    return partition_oid != 0 ? partition_oid : get_root_oid();
  }
  // Whether the object applies to all rows of this table.
  [[nodiscard]] bool is_covered(uint32_t partition_oid) const {
    return partition_oid == 0 || !partitioning || partitioning.is_within(oid, partition_oid);
  }
  [[nodiscard]] bool is_inherited(uint32_t partition_oid) const {
    return is_covered(partition_oid) && get_declaring_oid(partition_oid) != oid;
  }

  [[nodiscard]] bool is_hash_distributed() const {
    return placement.kind == RelationPlacement::Kind::kHashDistributed;
  }
  // Whether the column's value determines where a row is stored.
  [[nodiscard]] bool is_key_column(uint32_t index) const {
    return std::ranges::count(primary_key, index) > 0 ||
           (partitioning && partitioning.is_key_column(index)) ||
           (is_hash_distributed() && placement.distribution_column == index);
  }
  [[nodiscard]] std::optional<uint32_t> find_column(std::string_view column_name) const {
    for (uint32_t index = 0; index < columns.size(); ++index) {
      if (columns[index].name == column_name && !columns[index].is_dropped) return index;
    }
    return std::nullopt;
  }
};

// Returns the view's query, the bound body, and the conditions of the policies. None is empty.
std::vector<std::string*> list_query_texts(RelationDescriptor& descriptor);
// Also returns the expressions.
std::vector<std::string*> list_stored_texts(RelationDescriptor& descriptor);

inline constexpr uint32_t kDescriptorFormatVersion = 6;
// That of release 0.4, which lacks only later fields.
inline constexpr uint32_t kMinDescriptorFormatVersion = 4;

std::string encode_relation_descriptor(const RelationDescriptor& descriptor,
                                       bool includes_partition_properties = true);
// Throws SqlError XX001 if `bytes` is malformed or has another format version: see
// legacy_descriptors.h.
RelationDescriptor decode_relation_descriptor(std::string_view bytes);
// Returns 0 if `bytes` is malformed.
uint32_t decode_descriptor_format_version(std::string_view bytes);

// Returns all columns of a stored row of `table`, also if it was stored before ADD COLUMN.
Row decode_stored_row(const RelationDescriptor& table, std::string_view stored_row);

// Returns the shards that have the relation, in ascending order.
std::vector<ShardId> list_relation_shards(const RelationDescriptor& descriptor,
                                          uint32_t shard_count);

}  // namespace tessera
