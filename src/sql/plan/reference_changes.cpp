#include "sql/plan/reference_changes.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/sql_error.h"
#include "sql/plan/plan_traversal.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using ChangeKind = ReferenceChange::Kind;
using KeyValues = absl::InlinedVector<Value, 4>;

void append_columns(std::span<const uint32_t> columns, std::span<const Value> row,
                    KeyValues& values) {
  for (const uint32_t index : columns) values.push_back(row[index]);
}

bool are_columns_equal(std::span<const uint32_t> columns, std::span<const Value> old_row,
                       std::span<const Value> new_row) {
  return !new_row.empty() &&
         absl::c_all_of(columns, [&](uint32_t index) { return old_row[index] == new_row[index]; });
}

// The partitions of a table share its relation id, but each has its own list of keys.
RelationId get_change_id(const RelationDescriptor& relation) {
  return relation.is_partition() ? relation.oid : relation.id;
}

bool is_key_applicable(const RelationDescriptor& relation, const ForeignKey& key,
                       std::span<const Value> row) {
  return key.partition_oid == 0 || relation.partitioning.is_within(
                                       relation.partitioning.route_row(row).oid, key.partition_oid);
}

// Returns the values of a change of `kind`, which are empty if the row has none. `old_row` is empty
// for an insertion, and `new_row` for a deletion.
KeyValues get_changed_values(const RelationDescriptor& relation, const ForeignKey& key,
                             ChangeKind kind, std::span<const Value> old_row,
                             std::span<const Value> new_row) {
  KeyValues values;
  if (kind == ChangeKind::kReferencingWrite) {
    if (new_row.empty() || !is_key_applicable(relation, key, new_row)) return values;
    // A row that moves to another partition is new there.
    const Partitioning& partitioning = relation.partitioning;
    if (!old_row.empty() && are_columns_equal(key.columns, old_row, new_row) &&
        (!partitioning || &partitioning.route_row(old_row) == &partitioning.route_row(new_row)))
      return values;
    append_columns(key.columns, new_row, values);
    const size_t null_count = std::ranges::count_if(values, &Value::is_null);
    return null_count >= (key.is_match_full ? values.size() : 1) ? KeyValues() : values;
  }
  if (old_row.empty() || new_row.empty() != (kind == ChangeKind::kReferencedDelete) ||
      are_columns_equal(key.referenced_columns, old_row, new_row))
    return values;
  append_columns(key.referenced_columns, old_row, values);
  if (std::ranges::any_of(values, &Value::is_null)) return {};
  if (!new_row.empty()) append_columns(key.referenced_columns, new_row, values);
  return values;
}

void encode_change(RelationId relation_id, ChangeKind kind, uint32_t key_index,
                   const KeyValues& values, uint64_t position, std::string& output) {
  if (values.empty()) return;
  encode_value(Value::from_integer(static_cast<int64_t>(relation_id)), output);
  encode_value(Value::from_integer(static_cast<int64_t>(kind)), output);
  encode_value(Value::from_integer(key_index), output);
  encode_value(Value::from_integer(static_cast<int64_t>(position)), output);
  encode_row(values, output);
}

void encode_referencing_writes(const RelationDescriptor& relation, std::span<const Value> old_row,
                               std::span<const Value> new_row, uint64_t position,
                               std::string& output) {
  constexpr ChangeKind kKind = ChangeKind::kReferencingWrite;
  for (uint32_t index = 0; index < relation.foreign_keys.size(); ++index) {
    encode_change(
        get_change_id(relation), kKind, index,
        get_changed_values(relation, relation.foreign_keys[index], kKind, old_row, new_row),
        position, output);
  }
}

bool assigns_reference_column(const RelationDescriptor& relation,
                              std::span<const Assignment> assignments) {
  return absl::c_any_of(assignments, [&](const Assignment& assignment) {
    return is_reference_column(relation, assignment.column_index);
  });
}

ReferenceChange& find_or_add_change(RelationId relation_id, ChangeKind kind, uint32_t key_index,
                                    const StatementPlan& plan,
                                    std::vector<ReferenceChange>& changes) {
  for (ReferenceChange& change : changes) {
    if (get_change_id(*change.relation) == relation_id && change.kind == kind &&
        change.key_index == key_index) {
      return change;
    }
  }
  const auto relation = std::ranges::find(plan.relations, relation_id,
                                          [](const auto& table) { return get_change_id(*table); });
  if (relation == plan.relations.end()) {
    throw SqlError(SqlState::kProtocolViolation, "fragment changed unknown relation {}",
                   relation_id);
  }
  changes.push_back({.relation = *relation, .kind = kind, .key_index = key_index});
  return changes.back();
}

}  // namespace

bool is_reference_column(const RelationDescriptor& relation, uint32_t column_index) {
  return absl::c_any_of(relation.foreign_keys,
                        [&](const ForeignKey& key) {
                          return absl::c_linear_search(key.columns, column_index) ||
                                 relation.partitioning.is_key_column(column_index);
                        }) ||
         absl::c_any_of(relation.referencing_keys, [&](const ReferencingKey& referencing) {
           return absl::c_linear_search(referencing.key.referenced_columns, column_index);
         });
}

bool is_enforced_key_column(const RelationDescriptor& relation, uint32_t column_index) {
  return is_reference_column(relation, column_index) ||
         absl::c_any_of(relation.indexes, [&](const IndexDescriptor& index) {
           // An expression can use any column.
           const auto can_use_column = [&](const IndexKey& key) {
             return key.column.value_or(column_index) == column_index;
           };
           return index.is_deferrable() &&
                  (!index.predicate.empty() || absl::c_any_of(index.keys, can_use_column));
         });
}

bool has_enforced_keys(const RelationDescriptor& relation, TriggerType events) {
  if ((events & kDeleteEvent) != 0 && !relation.referencing_keys.empty()) return true;
  return (events & kInsertEvent) != 0 &&
         (!relation.foreign_keys.empty() ||
          std::ranges::any_of(relation.indexes, &IndexDescriptor::is_deferrable));
}

bool is_locked_key_column(const RelationDescriptor& relation, uint32_t column_index) {
  return relation.is_key_column(column_index) || is_unique_key_column(relation, column_index);
}

bool is_unique_key_column(const RelationDescriptor& relation, uint32_t column_index) {
  return absl::c_linear_search(relation.primary_key, column_index) ||
         absl::c_any_of(relation.indexes, [&](const IndexDescriptor& index) {
           return index.is_unique && !index.is_exclusion && index.predicate.empty() &&
                  absl::c_all_of(index.keys,
                                 [](const auto& key) { return key.column.has_value(); }) &&
                  std::ranges::count(index.keys, column_index, &IndexKey::column) > 0;
         });
}

bool has_changed_key(const RelationDescriptor& relation, std::span<const Value> old_row,
                     std::span<const Value> new_row) {
  for (uint32_t index = 0; index < std::min(old_row.size(), new_row.size()); ++index) {
    if (old_row[index] != new_row[index] && is_locked_key_column(relation, index)) return true;
  }
  return false;
}

bool can_change_references(const PlanNode& node) {
  if (const auto* insert = std::get_if<RoutedInsertNode>(&node.operation)) {
    return !insert->relation->foreign_keys.empty() ||
           (insert->on_conflict &&
            assigns_reference_column(*insert->relation, insert->on_conflict->assignments));
  }
  if (const auto* update = std::get_if<UpdateNode>(&node.operation)) {
    return assigns_reference_column(*find_scan(node)->relation, update->assignments);
  }
  return std::holds_alternative<DeleteNode>(node.operation) &&
         !find_scan(node)->relation->referencing_keys.empty();
}

void encode_reference_changes(const RelationDescriptor& relation, std::span<const Value> old_row,
                              std::span<const Value> new_row, std::string& output) {
  const ChangeKind kind =
      new_row.empty() ? ChangeKind::kReferencedDelete : ChangeKind::kReferencedUpdate;
  for (uint32_t index = 0; index < relation.referencing_keys.size(); ++index) {
    encode_change(
        get_change_id(relation), kind, index,
        get_changed_values(relation, relation.referencing_keys[index].key, kind, old_row, new_row),
        /*position=*/0, output);
  }
  encode_referencing_writes(relation, old_row, new_row, /*position=*/0, output);
}

// The check of a relocated row locks its referenced row, so that a referential action waits and
// finds it on its new shard. The update has reported the values that it has changed.
void encode_inserted_references(const RelationDescriptor& relation, std::span<const Value> row,
                                bool is_relocated, uint64_t position, std::string& output) {
  encode_referencing_writes(relation, {}, row,
                            is_relocated ? ReferenceChange::kRelocatedPosition : position, output);
}

std::optional<std::string> encode_changed_value(const ReferenceChange& change,
                                                std::span<const Value> old_row,
                                                std::span<const Value> new_row) {
  const KeyValues values =
      get_changed_values(*change.relation, change.get_key(), change.kind, old_row, new_row);
  if (values.empty()) return std::nullopt;
  std::string encoded;
  encode_row(values, encoded);
  return encoded;
}

size_t decode_reference_changes(std::string_view input, const StatementPlan& plan,
                                std::vector<ReferenceChange>& changes) {
  size_t byte_count = 0;
  Row values;
  while (!input.empty()) {
    const auto relation_id = static_cast<RelationId>(decode_value(input).get_integer());
    const auto kind = static_cast<ChangeKind>(decode_value(input).get_integer());
    const auto key_index = static_cast<uint32_t>(decode_value(input).get_integer());
    const auto position = static_cast<uint64_t>(decode_value(input).get_integer());
    std::string_view encoded = input;
    decode_next_row(input, values);
    encoded.remove_suffix(input.size());
    ReferenceChange& change = find_or_add_change(relation_id, kind, key_index, plan, changes);
    const auto [entry, is_new] = change.values.emplace(encoded, position);
    entry->second = std::min(entry->second, position);
    if (is_new) byte_count += sizeof(*entry) + encoded.size();
  }
  return byte_count;
}

}  // namespace tessera
