#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/privileges.h"
#include "common/ids.h"
#include "types/value.h"

// The partitions of a table. All of them share the relation of the root, in which the key of a row
// starts with the storage number of its leaf partition: see docs/internals/partitions.md.
namespace tessera {

// The characters are those of pg_partitioned_table.partstrat, and are stored.
enum class PartitionStrategy : char { kNone = 0, kRange = 'r', kList = 'l', kHash = 'h' };

// One side of a range. The key columns after `values` are MINVALUE, or with `is_maximum` MAXVALUE.
struct RangeLimit {
  Row values{};
  bool is_maximum = false;

  bool operator==(const RangeLimit&) const = default;
};

// The members that apply depend on the strategy of the parent.
struct PartitionBound {
  bool is_default = false;
  Row values{};
  RangeLimit lower{};
  RangeLimit upper{};
  uint32_t modulus = 0;
  uint32_t remainder = 0;

  bool operator==(const PartitionBound&) const = default;
};

// What a partition has in place of the root's properties. Workers do not get it.
struct PartitionProperties {
  std::string schema{};
  std::string name{};
  uint32_t owner_oid = 0;
  std::optional<Acl> acl{};
  std::map<std::string, std::string> options{};
  std::map<uint32_t, std::string> column_comments{};
  // The names of inherited indexes that differ from the generated ones, by the OID of the index.
  std::map<uint32_t, std::string> index_names{};
  // The unique index that is shown as its primary key if the root has none, or 0.
  uint32_t primary_key_oid = 0;
  // As in pg_class.relreplident.
  char replica_identity = 'd';
  // A permutation of the first column indexes, or empty: see column_order.h.
  std::vector<uint32_t> column_order{};
  // Tells change feeds whether a TRUNCATE has named it or an ancestor, or only its descendants.
  uint32_t truncation_count = 0;

  bool operator==(const PartitionProperties&) const = default;
};

// The root or one of its partitions.
struct Partition {
  uint32_t oid = 0;
  // 0 for the root.
  uint32_t parent_oid = 0;
  PartitionBound bound{};
  // kNone for a leaf.
  PartitionStrategy strategy = PartitionStrategy::kNone;
  std::vector<uint32_t> key_columns{};
  // Positive for a leaf. A number is never reused within a relation.
  uint32_t storage_number = 0;
  // The columns that have NOT NULL here, although they need not have it in the parent.
  std::vector<uint32_t> not_null_columns{};
  PartitionProperties properties{};

  bool operator==(const Partition&) const = default;

  [[nodiscard]] bool is_leaf() const { return strategy == PartitionStrategy::kNone; }
};

// The rows of a leaf that has been dropped, detached or truncated. No statement sees them, and a
// background task deletes them.
struct RetiredRows {
  uint32_t storage_number = 0;
  // The deepest partition that had the rows and still exists.
  uint32_t ancestor_oid = 0;
  // The bound of the removed child of `ancestor_oid`, if the rows were in one.
  std::optional<PartitionBound> bound{};
  // The table's indexes at that time. A later one has no entries for the rows.
  std::vector<RelationId> index_ids{};

  bool operator==(const RetiredRows&) const = default;
};

struct PartitionTree {
  // The first is the root, and a parent precedes its partitions.
  std::vector<Partition> partitions{};
  std::vector<RetiredRows> retired_rows{};
  uint32_t next_storage_number = 1;
  // An empty relation that the last ATTACH of a table with rows has created, or 0. Scans name it,
  // so shards refuse a snapshot that precedes the copies of those rows.
  RelationId attachment_id = 0;

  bool operator==(const PartitionTree&) const = default;
};

// What a scan's condition implies about one key column. The default allows every value.
struct PartitionKeyFilter {
  // The possible values, which can include NULL.
  std::optional<Row> values{};
  // Otherwise the bounds, each of which is absent if it is NULL.
  Value lower{};
  Value upper{};
  bool is_upper_inclusive = true;
};

// The rows that a scan of a descriptor reads. The numbers are part of the plan format.
enum class PartitionScope : uint8_t {
  // Those of the table and of its partitions.
  kSubtree = 0,
  // None, as with ONLY.
  kEmpty = 1,
  kRetired = 2,
};

// An immutable PartitionTree with its lookup structures, or none. Copies are cheap. Each `oid` must
// be in the tree, unless the function says otherwise.
class Partitioning {
 public:
  Partitioning() = default;
  // Throws XX001 if `tree` is malformed.
  explicit Partitioning(PartitionTree tree);

  explicit operator bool() const { return state_ != nullptr; }
  bool operator==(const Partitioning& other) const;

  [[nodiscard]] const PartitionTree& get_tree() const;
  [[nodiscard]] uint32_t get_root_oid() const { return root_oid_; }
  // These two return null if there is no such partition.
  [[nodiscard]] const Partition* find_partition(uint32_t oid) const;
  [[nodiscard]] const Partition* find_leaf(uint32_t storage_number) const;
  [[nodiscard]] const Partition& get_partition(uint32_t oid) const;
  // Whether `ancestor_oid` is `oid`, one of its ancestors, or 0, which stands for the root.
  [[nodiscard]] bool is_within(uint32_t oid, uint32_t ancestor_oid) const;
  [[nodiscard]] std::span<const Partition* const> list_children(uint32_t oid) const;
  // Returns the partition and its descendants, parents first.
  [[nodiscard]] std::vector<const Partition*> list_subtree(uint32_t oid) const;
  // Returns the distinct key columns of those, in ascending order.
  [[nodiscard]] std::vector<uint32_t> list_key_columns(uint32_t oid) const;
  // Returns the storage numbers, in ascending order, that `scope` selects below `oid`.
  [[nodiscard]] std::vector<uint32_t> list_storage_numbers(uint32_t oid,
                                                           PartitionScope scope) const;
  [[nodiscard]] bool is_key_column(uint32_t column_index) const;

  // Returns the deepest partition whose bounds admit `row`. It is a leaf if the row can be stored.
  [[nodiscard]] const Partition& route_row(std::span<const Value> row) const;
  // Like list_storage_numbers for kSubtree, without leaves that `filters`, which are by column
  // index, exclude.
  [[nodiscard]] std::vector<uint32_t> prune_leaves(
      uint32_t oid, const std::map<uint32_t, PartitionKeyFilter>& filters) const;

 private:
  struct State;

  std::shared_ptr<const State> state_;
  uint32_t root_oid_ = 0;
};

// Whether a key of `parent` can satisfy both bounds, neither of which is a default.
bool are_bounds_overlapping(const Partition& parent, const PartitionBound& left,
                            const PartitionBound& right);
bool is_range_empty(const Partition& parent, const PartitionBound& bound);

inline constexpr size_t kStorageNumberSize = 4;
// Returns the start of the row keys of a leaf.
std::string encode_storage_number(uint32_t storage_number);
// Returns 0 if `row_key` is too short.
uint32_t decode_storage_number(std::string_view row_key);

// The encoding of a tree with RetiredRows contains this text, by which the catalog is searched.
inline constexpr std::string_view kRetiredRowsMarker = "has retired partitions";
std::string encode_partitioning(const Partitioning& partitioning, bool includes_properties);
// Throws XX001.
Partitioning decode_partitioning(std::string_view bytes);

}  // namespace tessera
