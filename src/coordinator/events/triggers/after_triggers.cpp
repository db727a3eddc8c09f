#include "coordinator/events/triggers/after_triggers.h"

#include "coordinator/routines/procedural/session_evaluator.h"
#include "coordinator/routines/procedural/trigger_call.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

constexpr TriggerType kAfterEventOrder[] = {kDeleteEvent, kUpdateEvent, kInsertEvent};

}  // namespace

Task<> run_statement_triggers(SessionContext& session, const TriggerEvents& events,
                              TriggerType timing, TriggerType event) {
  for (size_t index = 0; index < events.functions.size(); ++index) {
    const BoundTrigger& trigger = events.triggers->triggers[index];
    if (!events.functions[index] || !trigger.matches_type(timing, event)) continue;
    if (trigger.condition &&
        !(co_await procedural::SessionEvaluator(session).evaluate_expression(*trigger.condition))
             .is_true())
      continue;
    co_await events.functions[index]->call_function(event, {});
  }
}

std::shared_ptr<TriggerGroup> TriggerGroups::add_modification(const TriggerEvents& events) {
  std::shared_ptr<TriggerGroup>& group = last_groups_[events.triggers->relation->oid];
  if (!group || group->is_closed) group = std::make_shared<TriggerGroup>();
  if (events.triggers->has_transition_table()) group->spools.push_back(events.rows);
  for (const TriggerType event : kAfterEventOrder) {
    if ((events.triggers->events & event) != 0) ++group->pending_counts[event];
  }
  return group;
}

bool TriggerGroups::has_open_group(const RelationDescriptor& table, TriggerType event) const {
  const auto entry = last_groups_.find(table.oid);
  return entry != last_groups_.end() && !entry->second->is_closed &&
         entry->second->pending_counts.contains(event);
}

bool AfterTriggers::is_enabled(size_t trigger_index, TriggerType kind) const {
  const TriggerSet& triggers = *events_.triggers;
  return events_.functions[trigger_index] && triggers.triggers[trigger_index].matches_type(
                                                 kind, triggers.get_row_events(triggers.events));
}

bool AfterTriggers::has_row_trigger() const {
  for (size_t index = 0; index < events_.functions.size(); ++index) {
    if (is_enabled(index, kRowTrigger)) return true;
  }
  return false;
}

bool AfterTriggers::can_observe_tables(bool includes_statement_triggers) const {
  for (size_t index = 0; index < events_.functions.size(); ++index) {
    const bool can_run = (is_enabled(index, kRowTrigger) && events_.rows->get_row_count() > 0) ||
                         (includes_statement_triggers && is_enabled(index, /*kind=*/0));
    if (can_run && !events_.functions[index]->is_row_local()) return true;
  }
  return false;
}

Task<> AfterTriggers::load_next_row() {
  if (!reader_.has_row(read_row_count_)) co_await reader_.load_row(read_row_count_);
  if (++read_row_count_ % kBatchRowCount == 0) co_await session_.transaction.yield_thread();
  next_trigger_index_ = 0;
}

Task<> AfterTriggers::run_row_triggers(std::optional<std::string_view> end_name) {
  const std::span<Value> row = get_row();
  for (size_t& index = next_trigger_index_; index < events_.functions.size(); ++index) {
    const TriggerDescriptor& trigger = *events_.triggers->triggers[index].descriptor;
    if (end_name && trigger.name >= *end_name) break;
    if (!events_.functions[index] || !fires_trigger(row, index)) continue;
    if (trigger.has_transition_table() && !std::exchange(has_attached_rows_, true))
      attach_transition_rows(kRowTrigger);
    co_await events_.functions[index]->call_function(get_row_event(row), row);
  }
}

Task<> AfterTriggers::run_statement_triggers() {
  if (group_ == nullptr) co_return;
  for (const TriggerType event : kAfterEventOrder) {
    if ((events_.triggers->events & event) == 0 || --group_->pending_counts[event] > 0) continue;
    attach_transition_rows(/*kind=*/0);
    co_await tessera::run_statement_triggers(session_, events_, /*timing=*/0, event);
  }
}

void AfterTriggers::attach_transition_rows(TriggerType kind) {
  for (size_t index = 0; index < events_.functions.size(); ++index) {
    if (!is_enabled(index, kind) ||
        !events_.triggers->triggers[index].descriptor->has_transition_table())
      continue;
    dynamic_cast<StoredTrigger&>(*events_.functions[index]).set_transition_rows(group_->spools);
    group_->is_closed = true;
  }
}

}  // namespace tessera
