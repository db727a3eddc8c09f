#include "coordinator/events/row_key_events.h"

#include <optional>
#include <utility>

#include "coordinator/routines/procedural/session_evaluator.h"
#include "sql/binder/index_definition.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/index/index_entries.h"
#include "sql/planner/conditions.h"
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

Task<Value> evaluate_for_row(SessionContext& session, const ExpressionPtr& expression,
                             std::span<const Value> row) {
  if (expression->kind == ExpressionKind::kColumn) co_return row[expression->index];
  const ExpressionPtr substituted = replace_columns(expression, [&](const Expression& column) {
    return make_constant(row[column.index], column.type);
  });
  co_return co_await procedural::SessionEvaluator(session).evaluate_expression(*substituted);
}

// Returns the values of the keys of `index` for `row`, which are empty if the row has no entry.
Task<Row> compute_key_values(SessionContext& session, const RelationDescriptor& table,
                             const BoundIndex& index, std::span<const Value> row) {
  Row values;
  if (const uint32_t oid = index.descriptor.partition_oid;
      !table.is_covered(oid) &&
      !table.partitioning.is_within(table.partitioning.route_row(row).oid, oid))
    co_return values;
  if (index.predicate && !(co_await evaluate_for_row(session, index.predicate, row)).is_true())
    co_return values;
  for (const ExpressionPtr& key : index.keys)
    values.push_back(co_await evaluate_for_row(session, key, row));
  co_return values;
}

}  // namespace

RowKeyEvents::RowKeyEvents(SessionContext& session, std::vector<ReferenceChange> changes,
                           std::vector<DeferrableKeyWrites> unique_keys)
    : session_(session) {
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
    unique_keys_.push_back(
        {{keys.table, keys.position},
         bind_table_index(*keys.table, keys.position, session.create_binding_context({}))});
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
    const bool is_new_key = change.kind == ReferenceChange::Kind::kReferencingWrite;
    if (change.relation->oid != table.oid ||
        has_omission(row, is_new_key ? kOmitsNewKeys : kOmitsOldKeys))
      continue;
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

Task<std::vector<DeferrableKeyWrites>> RowKeyEvents::take_unique_keys(
    const RelationDescriptor& table, std::span<const Value> row) {
  std::vector<DeferrableKeyWrites> row_keys;
  for (auto& [keys, index, operations] : unique_keys_) {
    if (keys.table->oid != table.oid || keys.table->columns.size() != table.columns.size() ||
        get_row_event(row) == kDeleteEvent || has_omission(row, kOmitsNewKeys))
      continue;
    const size_t column_count = table.columns.size();
    const Row values = co_await compute_key_values(session_, table, index,
                                                   row.subspan(column_count, column_count));
    const auto entry = operations.find(encode_key_values(values));
    if (entry == operations.end()) continue;
    if (get_row_event(row) == kUpdateEvent &&
        values == co_await compute_key_values(session_, table, index, row.first(column_count)))
      continue;
    row_keys.emplace_back(keys).operations = std::move(entry->second);
    operations.erase(entry);
  }
  co_return row_keys;
}

std::vector<DeferrableKeyWrites> RowKeyEvents::take_remaining_unique_keys() {
  std::vector<DeferrableKeyWrites> remaining_keys;
  for (auto& [keys, index, operations] : std::exchange(unique_keys_, {})) {
    for (const auto& [values, operation] : operations) keys.operations += operation;
    remaining_keys.push_back(std::move(keys));
  }
  return remaining_keys;
}

}  // namespace tessera
