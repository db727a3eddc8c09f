#include "coordinator/events/triggers/after_triggers.h"

#include "coordinator/events/foreign_keys/row_ordered_actions.h"
#include "coordinator/routines/procedural/trigger_call.h"
#include "coordinator/state/session_context.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/spill/row_spool.h"

namespace tessera {
namespace {

// Fewer bytes of deferred rows are not worth a file.
constexpr size_t kMinSpilledEventSize = size_t{256} << 10;
constexpr TriggerType kAfterEventOrder[] = {kDeleteEvent, kUpdateEvent, kInsertEvent};

// Gives `spools` to the triggers of `level` that have transition tables. Returns whether there is
// one.
bool attach_transition_rows(const TriggerEvents& events, TriggerType level,
                            const std::vector<RowSpoolPtr>& spools) {
  bool has_reader = false;
  for (size_t index = 0; index < events.functions.size(); ++index) {
    const TriggerDescriptor& trigger = *events.triggers->triggers[index].descriptor;
    if (!events.functions[index] || !trigger.has_transition_table() ||
        (trigger.type & kRowTrigger) != level)
      continue;
    dynamic_cast<StoredTrigger&>(*events.functions[index]).set_transition_rows(spools);
    has_reader = true;
  }
  return has_reader;
}

bool precedes_foreign_keys(const BoundTrigger& trigger) {
  return trigger.descriptor->name < "RI_ConstraintTrigger";
}

// Calls the row triggers that have a function in `events`.
Task<> run_row_triggers(const TriggerEvents& events, RowOrderedActions* actions = nullptr) {
  const size_t early_count =
      std::ranges::count_if(events.triggers->triggers, precedes_foreign_keys);
  SpoolReader reader(events.rows);
  for (size_t row_index = 0; row_index < events.rows->get_row_count(); ++row_index) {
    if (!reader.has_row(row_index)) co_await reader.load_row(row_index);
    const std::span<Value> row = reader.get_row(row_index);
    for (size_t index = 0; index <= events.functions.size(); ++index) {
      if (actions != nullptr && index == early_count)
        co_await actions->enforce_row(*events.triggers->relation, row);
      if (index < events.functions.size() && events.functions[index] && fires_trigger(row, index))
        co_await events.functions[index]->call_function(get_row_event(row), row);
    }
  }
}

}  // namespace

bool is_deferred_trigger(SessionContext& session, const TriggerDescriptor& trigger) {
  return session.deferred_events.get_foreign_key_checks().is_deferred(trigger.oid, trigger.timing);
}

Task<> run_statement_triggers(SessionContext& session, const TriggerEvents& events,
                              TriggerType timing, TriggerType event) {
  for (size_t index = 0; index < events.functions.size(); ++index) {
    const BoundTrigger& trigger = events.triggers->triggers[index];
    if (!events.functions[index] || !trigger.matches_type(timing, event)) continue;
    if (trigger.condition &&
        !(co_await procedural::ScalarEvaluator(session).evaluate_expression(*trigger.condition))
             .is_true())
      continue;
    co_await events.functions[index]->call_function(event, {});
  }
}

void AfterTriggerQueue::add_modification(TriggerEvents events) {
  std::shared_ptr<Group>& group = last_groups_[events.triggers->relation->oid];
  if (!group || group->is_closed) group = std::make_shared<Group>();
  if (events.triggers->has_transition_table()) group->spools.push_back(events.rows);
  for (const TriggerType event : kAfterEventOrder) {
    if ((events.triggers->events & event) != 0) ++group->pending_counts[event];
  }
  modifications_.push_back({std::move(events), group});
}

bool AfterTriggerQueue::has_open_group(const RelationDescriptor& table, TriggerType event) const {
  const auto entry = last_groups_.find(table.oid);
  return entry != last_groups_.end() && !entry->second->is_closed &&
         entry->second->pending_counts.contains(event);
}

Task<bool> AfterTriggerQueue::run_early_triggers(size_t modification_count,
                                                 const RowOrderedActions& actions) {
  bool has_early_trigger = false;
  for (auto entry = modifications_.begin(); modification_count > 0; --modification_count, ++entry) {
    if (actions.has_actions(*entry->events.triggers->relation)) continue;
    TriggerEvents early{.triggers = entry->events.triggers, .rows = entry->events.rows};
    for (size_t index = 0; index < entry->events.functions.size(); ++index) {
      const TriggerDescriptor& trigger = *early.triggers->triggers[index].descriptor;
      if (!precedes_foreign_keys(early.triggers->triggers[index]) ||
          !trigger.matches_type(kRowTrigger, early.triggers->events) ||
          is_deferred_trigger(session_, trigger))
        continue;
      early.functions.resize(index + 1);
      early.functions[index] = std::move(entry->events.functions[index]);
    }
    if (early.functions.empty()) continue;
    has_early_trigger = true;
    entry->group->is_closed |= attach_transition_rows(early, kRowTrigger, entry->group->spools);
    co_await run_row_triggers(early);
  }
  co_return has_early_trigger;
}

Task<> AfterTriggerQueue::finish_modifications(size_t modification_count,
                                               RowOrderedActions& actions) {
  for (; modification_count > 0; --modification_count, modifications_.pop_front()) {
    auto& [events, group] = modifications_.front();
    for (size_t index = 0; index < events.functions.size(); ++index) {
      if (!events.functions[index] ||
          !is_deferred_trigger(session_, *events.triggers->triggers[index].descriptor))
        continue;
      events.functions[index] = nullptr;
      co_await session_.deferred_events.get_triggers().add_events(events, index);
    }
    if (events.triggers->has_trigger(kRowTrigger, events.triggers->events) &&
        events.rows->get_row_count() > 0) {
      group->is_closed |= attach_transition_rows(events, kRowTrigger, group->spools);
      co_await run_row_triggers(
          events, actions.has_actions(*events.triggers->relation) ? &actions : nullptr);
    }
    for (const TriggerType event : kAfterEventOrder) {
      if ((events.triggers->events & event) == 0 || --group->pending_counts[event] > 0) continue;
      group->is_closed |= attach_transition_rows(events, /*level=*/0, group->spools);
      co_await run_statement_triggers(session_, events, /*timing=*/0, event);
    }
  }
}

bool DeferredTriggers::has_events(const RelationDescriptor& table) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return !entry.has_fired && entry.triggers->relation->oid == table.oid;
  });
}

Task<> DeferredTriggers::add_events(const TriggerEvents& events, size_t trigger_index) {
  if (events.rows->get_row_count() == 0) co_return;
  size_t byte_count = entries_.empty() ? 0 : entries_.back().total_byte_count;
  if (const size_t size = events.rows->get_memory_size();
      size > kMinSpilledEventSize && byte_count + size > kMaxPendingKeySize)
    co_await events.rows->write_blocks();
  byte_count += sizeof(Entry) + sizeof(RowSpool) + events.rows->get_memory_size();
  if (byte_count > kDefaultStatementMemoryLimit) {
    throw SqlError(SqlState::kOutOfMemory, "deferred trigger events exceed {} bytes",
                   kDefaultStatementMemoryLimit)
        .with_hint("Use several transactions.");
  }
  entries_.push_back({events.triggers, events.rows, trigger_index, byte_count});
}

Task<> DeferredTriggers::run_immediate_events() {
  // A trigger can append entries.
  for (size_t index = 0; index < entries_.size();) {
    TriggerEvents events{.triggers = entries_[index].triggers, .rows = entries_[index].rows};
    const RelationDescriptor& table = *events.triggers->relation;
    DescriptorPtr current_table = events.triggers->relation;
    if (session_.catalog.has_changed_entry(table))
      current_table = co_await session_.catalog.find_object(table.oid);
    for (; index < entries_.size() && entries_[index].rows == events.rows; ++index) {
      const size_t trigger_index = entries_[index].trigger_index;
      const TriggerDescriptor& trigger = *events.triggers->triggers[trigger_index].descriptor;
      if (entries_[index].has_fired || is_deferred_trigger(session_, trigger)) continue;
      entries_[index].has_fired = true;
      fired_indexes_.push_back(index);
      if (!current_table ||
          std::ranges::count(current_table->triggers, trigger.oid, &TriggerDescriptor::oid) == 0)
        continue;
      events.functions.resize(trigger_index + 1);
      events.functions[trigger_index] = co_await load_stored_trigger(session_, table, trigger);
    }
    if (!events.functions.empty()) co_await run_row_triggers(events);
  }
}

void DeferredTriggers::restore_mark(const Mark& mark) {
  for (const size_t index : std::span(fired_indexes_).subspan(mark.fired_count))
    entries_[index].has_fired = false;
  fired_indexes_.resize(mark.fired_count);
  entries_.resize(mark.entry_count);
}

}  // namespace tessera
