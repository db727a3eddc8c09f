#include "coordinator/events/foreign_keys/row_ordered_actions.h"

#include <algorithm>

#include "coordinator/events/foreign_keys/enforcement.h"
#include "coordinator/state/session_context.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/spill/row_spool.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

TriggerType get_referenced_event(const ReferenceChange& change) {
  return change.kind == ReferenceChange::Kind::kReferencedUpdate ? kUpdateEvent : kDeleteEvent;
}

bool modifies_referencing_rows(const ReferenceChange& change) {
  const ReferentialAction action = get_referential_action(change);
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

// Returns an immediate row trigger that can read tables between two rows of `change`, or null.
const TriggerDescriptor* find_observing_trigger(SessionContext& session,
                                                std::span<const TriggerEvents> modifications,
                                                const ReferenceChange& change) {
  const TriggerDescriptor* observer = nullptr;
  size_t row_count = 0;
  for (const TriggerEvents& events : modifications) {
    if (!events.rows || events.triggers->relation->oid != change.relation->oid) continue;
    row_count += events.rows->get_row_count();
    for (size_t index = 0; index < events.functions.size(); ++index) {
      const BoundTrigger& trigger = events.triggers->triggers[index];
      if (events.functions[index] &&
          trigger.matches_type(kRowTrigger, get_referenced_event(change)) &&
          !events.functions[index]->is_row_local() &&
          !is_deferred_trigger(session, *trigger.descriptor))
        observer = trigger.descriptor;
    }
  }
  return row_count > 1 ? observer : nullptr;
}

std::string encode_key_values(std::span<const Value> values) {
  std::string encoded;
  encode_row(values, encoded);
  return encoded;
}

}  // namespace

RowOrderedActions::RowOrderedActions(SessionContext& session, StatementEvents& events,
                                     bool has_modifying_cte)
    : session_(session) {
  std::set<std::pair<uint32_t, ReferenceChange::Kind>> observed_changes;
  for (const ReferenceChange& change : events.reference_changes) {
    if (!modifies_referencing_rows(change)) continue;
    const TriggerDescriptor* trigger =
        find_observing_trigger(session, events.trigger_events, change);
    if (trigger == nullptr) continue;
    // Another UPDATE of the table might not have captured its rows.
    if (has_modifying_cte && !trigger->columns.empty() &&
        get_referenced_event(change) == kUpdateEvent) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"(cascading updates of several rows with UPDATE OF trigger "{}" )"
                     "and a data-modifying WITH query is not supported",
                     trigger->name);
    }
    observed_changes.emplace(change.relation->oid, change.kind);
    observed_changes.emplace(change.relation->oid, ReferenceChange::Kind::kReferencingWrite);
  }
  if (observed_changes.empty()) return;
  for (ReferenceChange& change : std::exchange(events.reference_changes, {})) {
    if (!observed_changes.contains({change.relation->oid, change.kind})) {
      events.reference_changes.push_back(std::move(change));
    } else if (change.kind == ReferenceChange::Kind::kReferencingWrite) {
      referencing_writes_.push_back(std::move(change));
    } else {
      keys_.push_back(
          {.change = {
               .relation = change.relation, .kind = change.kind, .key_index = change.key_index}});
      if (!is_update_cascade(change)) continue;
      // PendingKeys leaves values spilled only if no new key equals an old one.
      for (const auto& [value, position] : change.values) {
        const Row update = decode_row(value);
        keys_.back().pending_old_keys.insert(
            encode_key_values(std::span(update).first(update.size() / 2)));
      }
    }
  }
}

bool RowOrderedActions::has_actions(const RelationDescriptor& table) const {
  return std::ranges::any_of(keys_,
                             [&](const Key& key) { return key.change.relation->oid == table.oid; });
}

Task<> RowOrderedActions::enforce_row(const RelationDescriptor& table, std::span<const Value> row) {
  std::vector<ReferenceChange> changes;
  for (auto& [change, pending_old_keys] : keys_) {
    if (change.relation->oid != table.oid || get_referenced_event(change) != get_row_event(row))
      continue;
    const std::vector<uint32_t>& columns = change.get_key().referenced_columns;
    Row value;
    for (const uint32_t index : columns) value.push_back(row[index]);
    if (std::ranges::any_of(value, &Value::is_null)) continue;
    if (get_row_event(row) == kUpdateEvent) {
      for (const uint32_t index : columns) value.push_back(row[table.columns.size() + index]);
      const auto old_key = std::span(value).first(columns.size());
      const auto new_key = std::span(value).last(columns.size());
      if (std::ranges::equal(old_key, new_key)) continue;
      pending_old_keys.erase(encode_key_values(old_key));
      // The cascade of the later row would move the same referencing rows again.
      if (pending_old_keys.contains(encode_key_values(new_key))) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       R"(cascading an update to a later row's old key through "{}" )"
                       "is not supported with an AFTER row trigger",
                       change.get_key().name);
      }
    }
    changes.emplace_back(change).values.emplace(encode_key_values(value), 0);
  }
  co_await enforce_changes(std::move(changes));
}

Task<> RowOrderedActions::check_referencing_writes() {
  return enforce_changes(std::exchange(referencing_writes_, {}));
}

Task<> RowOrderedActions::enforce_changes(std::vector<ReferenceChange> changes) {
  ForeignKeyEnforcer enforcer(session_);
  co_await enforcer.queue_changes(std::move(changes));
  enforcer.record_action();
  co_await enforcer.enforce_changes();
}

}  // namespace tessera
