#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/plan/evaluator.h"
#include "sql/plan/index_nodes.h"

// The stored format of indexes. Entries are versioned rows of the relation IndexDescriptor::id.
//
//           stored on                   key                                  value
//   local   the row's shard             0, key values [, row key]            row key
//   global  the hash of the key values  1, key values [, shard, row key]     the row's shard
//
// A key has the part in brackets unless the index keeps its values unique at all times. A global
// index has both kinds of entries, except that a unique one has no global entry for a row with a
// distinct NULL.
namespace tessera {

inline constexpr char kLocalEntryTag = 0;
inline constexpr char kGlobalEntryTag = 1;
// Precedes each key value that is not NULL.
inline constexpr char kIndexValueTag = 1;

// Appends an encoding whose byte order is the order of `key`.
void append_index_value(const Value& value, const IndexKey& key, std::string& output);

// What one index stores for one row.
class IndexEntry {
 public:
  // Replaces the entry by that of `row`, which starts with the table's columns.
  void assign_row(const BoundIndex& index, std::span<const Value> row, std::string_view row_key,
                  EvaluationContext& context);

  // False if the row is outside a partial index.
  [[nodiscard]] bool is_present() const { return !key_.empty(); }
  // Whether no other row may have the same values.
  [[nodiscard]] bool is_constrained() const { return is_present() && is_constrained_; }
  // Whether that is enforced at once, because the key has nothing but the values.
  [[nodiscard]] bool is_unique() const { return is_present() && key_.size() == values_end_; }
  [[nodiscard]] bool has_global_entry(const BoundIndex& index) const {
    return index.is_global && (index.descriptor.is_unique ? is_constrained() : is_present());
  }
  [[nodiscard]] const std::string& get_local_key() const { return key_; }
  [[nodiscard]] std::string make_global_key(ShardId row_shard) const;
  [[nodiscard]] std::string make_key_prefix(char entry_tag) const;
  [[nodiscard]] ShardId get_global_shard(uint32_t shard_count) const;
  [[nodiscard]] const Row& get_values() const { return values_; }

 private:
  std::string key_;
  size_t values_end_ = 0;
  // The range of an exclusion constraint is between these two.
  size_t row_key_start_ = 0;
  bool is_constrained_ = false;
  Row values_;
};

// `key_prefix` is a tag followed by all key values.
ShardId get_global_entry_shard(std::string_view key_prefix, uint32_t shard_count);
std::string encode_row_shard(ShardId shard_id);
ShardId decode_row_shard(std::string_view value);

// Returns the 23505 error for the key `values`.
SqlError make_unique_violation_error(const RelationDescriptor& table, const BoundIndex& index,
                                     std::span<const Value> values, const FormatContext& context);

// Work on one global entry. Workers send these to the coordinator, which forwards them.
struct GlobalEntryOperation {
  // The numbers are part of the plan format. One request runs its operations in this order.
  enum class Kind : uint8_t {
    kDelete,
    kInsert,
    // Like kInsert for a unique entry, but a conflict is no error. It gives a result row with the
    // encoded operation and the shard of the conflicting row, and leaves `key` unlocked.
    kTryInsert,
    // Calls wait_for_entry_owner for the local entry `key`, or for the primary key `values`, on
    // `entry_shard`.
    kAwaitOwner,
    // Undoes a probe, unless the entry has been written since.
    kRelease,
    // Waits for other writers of the unique `key`, and locks it if it has no entry.
    kProbe,
    // Locks `key`, the common prefix of the entries that have equal values, but stores nothing
    // there.
    kLockValues,
    // The next two take no locks, and read the entries that start with `key`.
    kLookUp,
    // If there are several, throws 23505, or gives a result row if it has an `ordinal`. The entries
    // can be local ones.
    kVerify,
    // Only to the coordinator: the row that a probe found for the input row `ordinal` is gone.
    kRetryRow,
    // Only to the coordinator: ON CONFLICT has deleted the row `values`, which belongs to another
    // shard.
    kRelocateRow,
    // Only to the coordinator, for UniqueKeyChanges: a row has lost or got the unique `key`.
    // `index_id` is the table's id for its primary key, and `values` are text.
    kFreeKey,
    kTakeKey,
  };

  // Appends this operation to `output`.
  void encode_operation(std::string& output) const;
  // Decodes the operation at the start of `input` and removes it from `input`.
  static GlobalEntryOperation decode_operation(std::string_view& input);
  // What routing an encoded operation needs. The views point into its encoding, which is `bytes`.
  struct Encoded {
    Kind kind = Kind::kDelete;
    bool has_values = false;
    ShardId entry_shard = 0;
    RelationId index_id = 0;
    int64_t ordinal = -1;
    std::string_view encoded_key;
    std::string_view bytes;
  };
  // Like decode_operation, but allocates nothing.
  static Encoded split_operation(std::string_view& input);

  Kind kind = Kind::kDelete;
  RelationId index_id = 0;
  ShardId entry_shard = 0;
  std::string key;
  ShardId row_shard = 0;
  // The row's ordinal (row_errors.h), or the index of the key in a lookup. Otherwise -1.
  int64_t ordinal = -1;
  // For kVerify and for an insertion into a unique index: the key values, for the error.
  Row values;
  // For kFreeKey and kTakeKey: the row's key before the update.
  std::string row_key;
};

// Throws if `index` is valid but has `has_outdated_entries`. Those entries cannot show whether a
// key exists.
void require_current_entries(const IndexDescriptor& index);

}  // namespace tessera
