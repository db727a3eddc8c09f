#include "coordinator/events/row_key_events.h"

#include <optional>
#include <utility>

#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/index/index_entries.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

std::string encode_key_values(std::span<const Value> values) {
  std::string encoded;
  encode_row(values, encoded);
  return encoded;
}

// `update` is a value of a kReferencedUpdate. The old key has the `half_index` 0, and the new
// one 1.
std::string encode_updated_key(std::string_view update, size_t half_index) {
  const Row values = decode_row(update);
  return encode_key_values(
      std::span(values).subspan(half_index * values.size() / 2, values.size() / 2));
}

}  // namespace

RowKeyEvents::RowKeyEvents(std::vector<ReferenceChange> changes,
                           std::vector<DeferrableKeyWrites> unique_keys) {
  for (const ReferenceChange& change : changes) {
    foreign_keys_.push_back(
        {{.relation = change.relation, .kind = change.kind, .key_index = change.key_index}});
    if (!is_update_cascade(change)) continue;
    // PendingKeys leaves values spilled only if no new key equals an old one.
    for (const auto& [value, position] : change.values)
      foreign_keys_.back().pending_old_keys.insert(encode_updated_key(value, 0));
  }
  for (const DeferrableKeyWrites& keys : unique_keys) {
    if (keys.operations.empty()) continue;
    unique_keys_.push_back({{keys.table, keys.position}});
    for (std::string_view input = keys.operations; !input.empty();) {
      const auto operation = GlobalEntryOperation::decode_operation(input);
      operation.encode_operation(
          unique_keys_.back().operations.emplace(encode_key_values(operation.values), "")->second);
    }
  }
}

std::vector<ReferenceChange> RowKeyEvents::take_reference_changes(const RelationDescriptor& table,
                                                                  std::span<const Value> row) {
  const auto old_row = row.first(table.columns.size());
  const auto new_row = row.subspan(table.columns.size(), table.columns.size());
  std::vector<ReferenceChange> changes;
  for (auto& [change, pending_old_keys] : foreign_keys_) {
    if (change.relation->oid != table.oid) continue;
    const TriggerType event = get_row_event(row);
    std::optional<std::string> value =
        encode_changed_value(change, event == kInsertEvent ? old_row.first(0) : old_row,
                             event == kDeleteEvent ? new_row.first(0) : new_row);
    if (!value) continue;
    if (is_update_cascade(change)) {
      pending_old_keys.erase(encode_updated_key(*value, 0));
      // The cascade of the later row would move the same referencing rows again.
      if (pending_old_keys.contains(encode_updated_key(*value, 1))) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       R"(cascading an update to a later row's old key through "{}" )"
                       "is not supported with an AFTER row trigger",
                       change.get_key().name);
      }
    }
    changes.emplace_back(change).values.emplace(std::move(*value), 0);
  }
  return changes;
}

std::vector<DeferrableKeyWrites> RowKeyEvents::take_unique_keys(const RelationDescriptor& table,
                                                                std::span<const Value> row) {
  std::vector<DeferrableKeyWrites> row_keys;
  for (auto& [keys, operations] : unique_keys_) {
    if (keys.table->oid != table.oid || keys.table->columns.size() != table.columns.size() ||
        get_row_event(row) == kDeleteEvent)
      continue;
    Row values;
    bool is_changed = get_row_event(row) == kInsertEvent;
    for (const IndexKey& key : keys.get_index().keys) {
      values.push_back(row[table.columns.size() + key.column.value()]);
      is_changed |= values.back() != row[*key.column];
    }
    const auto entry = operations.find(encode_key_values(values));
    if (!is_changed || entry == operations.end()) continue;
    row_keys.emplace_back(keys).operations = std::move(entry->second);
    operations.erase(entry);
  }
  return row_keys;
}

std::vector<DeferrableKeyWrites> RowKeyEvents::take_remaining_unique_keys() {
  std::vector<DeferrableKeyWrites> remaining_keys;
  for (auto& [keys, operations] : std::exchange(unique_keys_, {})) {
    for (const auto& [values, operation] : operations) keys.operations += operation;
    remaining_keys.push_back(std::move(keys));
  }
  return remaining_keys;
}

}  // namespace tessera
