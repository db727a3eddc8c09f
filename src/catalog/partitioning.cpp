#include "catalog/partitioning.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <set>

#include "common/check.h"
#include "common/sql_error.h"
#include "types/key_codec.h"
#include "types/postgres_hash.h"

namespace tessera {
namespace {

// An encoded range key has one of these before each column, or in place of the remaining ones.
constexpr char kMinimumTag = 0;
constexpr char kFiniteTag = 1;
constexpr char kMaximumTag = 2;
// With more combinations of key values, only the first key column prunes.
constexpr size_t kMaxRoutedKeyCount = 4096;

std::string encode_partition_key(std::span<const Value> values) {
  std::string key;
  for (const Value& value : values) {
    key += kFiniteTag;
    append_key_value(value, key);
  }
  return key;
}

std::string encode_range_limit(const Partition& parent, const RangeLimit& limit) {
  std::string key = encode_partition_key(limit.values);
  if (limit.values.size() < parent.key_columns.size())
    key += limit.is_maximum ? kMaximumTag : kMinimumTag;
  return key;
}

// It is PostgreSQL's function, so that a dump of one partition loads into the same partition.
uint64_t hash_partition_key(std::span<const Value> values) {
  constexpr int64_t kSeed = 0x7A5B22367996DCFD;
  uint64_t hash = 0;
  for (const Value& value : values) {
    if (value.is_null()) continue;
    std::array<char, sizeof(uint32_t)> word{};
    std::string_view bytes(word.data(), word.size());
    if (value.get_kind() == ValueKind::kString) {
      bytes = value.get_string();
    } else {
      const int64_t number = value.get_integer();
      const auto high_half = static_cast<uint32_t>(number >> 32);
      word = std::bit_cast<decltype(word)>(static_cast<uint32_t>(number) ^
                                           (number >= 0 ? high_half : ~high_half));
    }
    hash ^= static_cast<uint64_t>(compute_postgres_hash(bytes, kSeed)) + 0x49A0F4DD15E5A8E3 +
            (hash << 54) + (hash >> 7);
  }
  return hash;
}

// The partitions of one parent.
class Level {
 public:
  [[nodiscard]] std::span<const Partition* const> get_children() const { return children_; }

  void add_child(const Partition& parent, const Partition& child) {
    children_.push_back(&child);
    const PartitionBound& bound = child.bound;
    if (bound.is_default) {
      default_child_ = &child;
    } else if (parent.strategy == PartitionStrategy::kHash) {
      if (bound.modulus == 0) throw SqlError(SqlState::kDataCorrupted, "partition modulus is 0");
      remainders_[bound.modulus][bound.remainder] = &child;
    } else if (parent.strategy == PartitionStrategy::kRange) {
      intervals_[encode_range_limit(parent, bound.upper)] = {
          encode_range_limit(parent, bound.lower), &child};
    }
    for (const Value& value : bound.values) {
      std::string key = encode_partition_key({&value, 1});
      intervals_[key + '\0'] = {key, &child};
    }
  }

  // Returns null if no partition admits the key `values`.
  [[nodiscard]] const Partition* find_child(const Partition& parent,
                                            std::span<const Value> values) const {
    if (parent.strategy == PartitionStrategy::kHash) {
      const uint64_t hash = hash_partition_key(values);
      for (const auto& [modulus, children] : remainders_) {
        if (const auto child = children.find(hash % modulus); child != children.end())
          return child->second;
      }
      return nullptr;
    }
    if (parent.strategy == PartitionStrategy::kRange &&
        std::ranges::any_of(values, &Value::is_null))
      return default_child_;
    const std::string key = encode_partition_key(values);
    const auto interval = intervals_.upper_bound(key);
    return interval != intervals_.end() && interval->second.start <= key ? interval->second.child
                                                                         : default_child_;
  }

  [[nodiscard]] std::vector<const Partition*> prune_children(
      const Partition& parent, const std::map<uint32_t, PartitionKeyFilter>& filters) const {
    std::vector<const Partition*> children;
    const auto first_filter = filters.find(parent.key_columns[0]);
    if (first_filter == filters.end()) return children_;
    const PartitionKeyFilter& filter = first_filter->second;
    if (const std::optional<std::vector<Row>> keys = list_keys(parent, filters)) {
      for (const Row& key : *keys) children.push_back(find_child(parent, key));
    } else if (parent.strategy == PartitionStrategy::kHash) {
      return children_;
    } else if (filter.values) {
      for (const Value& value : *filter.values)
        add_overlapping_children({.lower = value, .upper = value}, children);
    } else {
      add_overlapping_children(filter, children);
    }
    std::ranges::sort(children);
    children.erase(std::ranges::unique(children).begin(), children.end());
    std::erase(children, nullptr);
    return children;
  }

 private:
  struct Interval {
    std::string start;
    const Partition* child = nullptr;
  };

  // Returns all keys that `filters` allow, if they are few.
  static std::optional<std::vector<Row>> list_keys(
      const Partition& parent, const std::map<uint32_t, PartitionKeyFilter>& filters) {
    std::vector<Row> keys(1);
    for (const uint32_t column_index : parent.key_columns) {
      const auto filter = filters.find(column_index);
      if (filter == filters.end()) return std::nullopt;
      const std::optional<Row>& values = filter->second.values;
      if (!values || (keys.size() > 1 && keys.size() * values->size() > kMaxRoutedKeyCount))
        return std::nullopt;
      for (const Row& prefix : std::exchange(keys, {})) {
        for (const Value& value : *values) keys.emplace_back(prefix).push_back(value);
      }
    }
    return keys;
  }

  void add_overlapping_children(const PartitionKeyFilter& filter,
                                std::vector<const Partition*>& children) const {
    children.push_back(default_child_);
    std::string end = filter.upper.is_null() ? "" : encode_partition_key({&filter.upper, 1});
    if (filter.is_upper_inclusive) end = get_prefix_successor(end);
    auto interval = intervals_.upper_bound(
        filter.lower.is_null() ? "" : encode_partition_key({&filter.lower, 1}));
    for (; interval != intervals_.end() && (end.empty() || interval->second.start < end);
         ++interval)
      children.push_back(interval->second.child);
  }

  std::vector<const Partition*> children_;
  const Partition* default_child_ = nullptr;
  // The encoded keys of the ranges or of the listed values, by their exclusive end.
  std::map<std::string, Interval> intervals_;
  // By modulus and remainder.
  std::map<uint32_t, absl::flat_hash_map<uint32_t, const Partition*>> remainders_;
};

}  // namespace

struct Partitioning::State {
  PartitionTree tree;
  absl::flat_hash_map<uint32_t, const Partition*> partitions_by_oid;
  absl::flat_hash_map<uint32_t, const Partition*> leaves_by_number;
  // By the OID of the parent.
  absl::flat_hash_map<uint32_t, Level> levels;
  std::set<uint32_t> key_columns;
};

Partitioning::Partitioning(PartitionTree tree) {
  const auto state = std::make_shared<State>();
  state->tree = std::move(tree);
  for (const Partition& partition : state->tree.partitions) {
    const auto parent = state->partitions_by_oid.find(partition.parent_oid);
    const bool has_parent = parent != state->partitions_by_oid.end() && !parent->second->is_leaf();
    if (has_parent) state->levels[partition.parent_oid].add_child(*parent->second, partition);
    const bool is_root = state->partitions_by_oid.empty() && partition.parent_oid == 0;
    if ((!has_parent && !is_root) || partition.oid == 0 ||
        partition.is_leaf() != partition.key_columns.empty() ||
        !state->partitions_by_oid.emplace(partition.oid, &partition).second) {
      throw SqlError(SqlState::kDataCorrupted, "partition {} of parent {} is malformed",
                     partition.oid, partition.parent_oid);
    }
    if (partition.is_leaf()) {
      state->leaves_by_number[partition.storage_number] = &partition;
    } else {
      state->levels.try_emplace(partition.oid);
      state->key_columns.insert(partition.key_columns.begin(), partition.key_columns.end());
    }
  }
  if (state->levels.empty()) throw SqlError(SqlState::kDataCorrupted, "partition tree is empty");
  root_oid_ = state->tree.partitions[0].oid;
  state_ = state;
}

bool Partitioning::operator==(const Partitioning& other) const {
  return state_ == other.state_ || (state_ && other.state_ && state_->tree == other.state_->tree);
}

const PartitionTree& Partitioning::get_tree() const {
  static const PartitionTree kEmptyTree;
  return state_ ? state_->tree : kEmptyTree;
}

const Partition* Partitioning::find_partition(uint32_t oid) const {
  if (!state_) return nullptr;
  const auto entry = state_->partitions_by_oid.find(oid);
  return entry == state_->partitions_by_oid.end() ? nullptr : entry->second;
}

const Partition* Partitioning::find_leaf(uint32_t storage_number) const {
  const auto entry = state_->leaves_by_number.find(storage_number);
  return entry == state_->leaves_by_number.end() ? nullptr : entry->second;
}

const Partition& Partitioning::get_partition(uint32_t oid) const {
  const Partition* partition = find_partition(oid);
  TESSERA_CHECK(partition != nullptr, "table {} has no partition {}", root_oid_, oid);
  return *partition;
}

bool Partitioning::is_within(uint32_t oid, uint32_t ancestor_oid) const {
  if (ancestor_oid == 0 || ancestor_oid == root_oid_) return true;
  while (oid != 0 && oid != ancestor_oid) oid = get_partition(oid).parent_oid;
  return oid != 0;
}

std::span<const Partition* const> Partitioning::list_children(uint32_t oid) const {
  const auto level = state_->levels.find(oid);
  return level == state_->levels.end() ? std::span<const Partition* const>()
                                       : level->second.get_children();
}

std::vector<const Partition*> Partitioning::list_subtree(uint32_t oid) const {
  std::vector<const Partition*> partitions{&get_partition(oid)};
  for (size_t index = 0; index < partitions.size(); ++index) {
    if (partitions[index]->is_leaf()) continue;
    const std::span<const Partition* const> children = list_children(partitions[index]->oid);
    partitions.insert(partitions.end(), children.begin(), children.end());
  }
  return partitions;
}

std::vector<uint32_t> Partitioning::list_key_columns(uint32_t oid) const {
  if (oid == root_oid_) return {state_->key_columns.begin(), state_->key_columns.end()};
  std::set<uint32_t> columns;
  for (const Partition* partition : list_subtree(oid))
    columns.insert(partition->key_columns.begin(), partition->key_columns.end());
  return {columns.begin(), columns.end()};
}

std::vector<uint32_t> Partitioning::list_storage_numbers(uint32_t oid, PartitionScope scope) const {
  if (scope == PartitionScope::kSubtree) return prune_leaves(oid, {});
  std::vector<uint32_t> numbers;
  for (const RetiredRows& rows : state_->tree.retired_rows) {
    if (scope == PartitionScope::kRetired && is_within(rows.ancestor_oid, oid))
      numbers.push_back(rows.storage_number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

bool Partitioning::is_key_column(uint32_t column_index) const {
  return state_ && state_->key_columns.contains(column_index);
}

const Partition& Partitioning::route_row(std::span<const Value> row) const {
  const Partition* partition = state_->tree.partitions.data();
  for (Row key; !partition->is_leaf(); key.clear()) {
    for (const uint32_t index : partition->key_columns) key.push_back(row[index]);
    const Partition* child = state_->levels.at(partition->oid).find_child(*partition, key);
    if (child == nullptr) break;
    partition = child;
  }
  return *partition;
}

std::vector<uint32_t> Partitioning::prune_leaves(
    uint32_t oid, const std::map<uint32_t, PartitionKeyFilter>& filters) const {
  std::vector<uint32_t> numbers;
  for (std::vector<const Partition*> pending{&get_partition(oid)}; !pending.empty();) {
    const Partition& partition = *pending.back();
    pending.pop_back();
    if (partition.is_leaf()) {
      numbers.push_back(partition.storage_number);
    } else {
      std::ranges::copy(state_->levels.at(partition.oid).prune_children(partition, filters),
                        std::back_inserter(pending));
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

bool are_bounds_overlapping(const Partition& parent, const PartitionBound& left,
                            const PartitionBound& right) {
  if (parent.strategy == PartitionStrategy::kHash) {
    const uint32_t divisor = std::gcd(left.modulus, right.modulus);
    return left.remainder % divisor == right.remainder % divisor;
  }
  if (parent.strategy == PartitionStrategy::kRange) {
    return !is_range_empty(parent, {.lower = left.lower, .upper = right.upper}) &&
           !is_range_empty(parent, {.lower = right.lower, .upper = left.upper});
  }
  std::set<std::string> keys;
  for (const Value& value : left.values) keys.insert(encode_partition_key({&value, 1}));
  return std::ranges::any_of(right.values, [&](const Value& value) {
    return keys.contains(encode_partition_key({&value, 1}));
  });
}

bool is_range_empty(const Partition& parent, const PartitionBound& bound) {
  return encode_range_limit(parent, bound.lower) >= encode_range_limit(parent, bound.upper);
}

std::string encode_storage_number(uint32_t storage_number) {
  std::string key;
  for (const int shift : {24, 16, 8, 0}) key += static_cast<char>(storage_number >> shift);
  return key;
}

uint32_t decode_storage_number(std::string_view row_key) {
  if (row_key.size() < kStorageNumberSize) return 0;
  uint32_t number = 0;
  for (const char byte : row_key.substr(0, kStorageNumberSize))
    number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

}  // namespace tessera
