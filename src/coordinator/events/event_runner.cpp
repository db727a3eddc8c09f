#include "coordinator/events/event_runner.h"

#include <optional>
#include <set>
#include <utility>

#include "coordinator/events/event_queue.h"
#include "coordinator/events/row_key_events.h"
#include "coordinator/events/triggers/after_triggers.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

// In PostgreSQL, keys are triggers whose names have these prefixes.
constexpr std::string_view kForeignKeyTriggerName = "RI_ConstraintTrigger";
constexpr std::string_view kUniqueKeyTriggerName = "Unique_ConstraintTrigger";

class EventRunner {
 public:
  EventRunner(SessionContext& session, StatementEvents events,
              std::span<const std::shared_ptr<TriggerGroup>> groups, DeferredPass* pass)
      : session_(session),
        pass_(pass),
        events_(std::move(events)),
        own_verifier_(session),
        verifier_(pass != nullptr ? pass->unique_keys : own_verifier_),
        replaced_values_(pass != nullptr ? pass->replaced_values : own_replaced_values_) {
    replaced_values_.row.clear();
    for (const TriggerEvents& modification : events_.trigger_events) {
      modifications_.emplace_back(session, modification,
                                  groups.empty() ? nullptr : groups[modifications_.size()].get());
    }
  }

  Task<> run_events() {
    size_t row_count = 0;
    for (const ChangedRowRange& range : events_.row_order) row_count += range.row_count;
    // A single row takes all keys.
    if (row_count > 1 && has_observing_trigger()) {
      own_replaced_values_.first_event_command_id =
          session_.transaction.get_distributed_transaction().get_savepoint_id();
      co_await divide_keys();
    } else if (row_count != 1) {
      co_await enforce_all_keys();
    }
    for (const ChangedRowRange& range : events_.row_order) {
      AfterTriggers& triggers = modifications_[range.modification_index];
      if (triggers.has_row_trigger() || has_keys()) {
        for (size_t count = 0; count < range.row_count; ++count) co_await run_next_row(triggers);
      }
      if (range.is_last) co_await triggers.run_statement_triggers();
    }
    if (row_keys_) co_await verify_unique_keys(row_keys_->take_remaining_unique_keys());
    if (!own_replaced_values_.changes.empty()) {
      co_await run_events_in_order(
          session_,
          {.reference_changes = std::move(own_replaced_values_.changes), .can_be_outdated = true},
          /*groups=*/{});
    }
  }

 private:
  [[nodiscard]] bool has_keys() const {
    return row_keys_ || !events_.reference_changes.empty() || !events_.deferrable_keys.empty();
  }

  // The statement triggers of a single modification follow all keys.
  [[nodiscard]] bool has_observing_trigger() const {
    return std::ranges::any_of(modifications_, [&](const AfterTriggers& triggers) {
      return triggers.can_observe_tables(/*includes_statement_triggers=*/modifications_.size() > 1);
    });
  }

  // A check that passes before the triggers also passes between them, because any statement of a
  // trigger checks its own changes. So only the other checks run row by row. An action's changes
  // are checked only after the statement's events, so it keeps all checks in their positions.
  Task<> divide_keys() {
    if (pass_ == nullptr) {
      for (DeferrableKeyWrites& keys : events_.deferrable_keys)
        co_await verifier_.keep_duplicate_keys(keys);
    }
    const bool has_action = !std::ranges::all_of(events_.reference_changes, is_key_check);
    std::vector<ReferenceChange> remaining_changes;
    for (ReferenceChange& change : std::exchange(events_.reference_changes, {})) {
      if (!co_await ForeignKeyEnforcer(session_).try_check(change) || has_action)
        remaining_changes.push_back(std::move(change));
    }
    row_keys_.emplace(session_, std::move(remaining_changes),
                      std::exchange(events_.deferrable_keys, {}));
    if (row_keys_->is_empty()) row_keys_.reset();
  }

  Task<> enforce_all_keys() {
    // An action can remove a duplicate.
    record_cascaded_tables(events_.reference_changes);
    if (!events_.deferrable_keys.empty())
      co_await verify_unique_keys(std::exchange(events_.deferrable_keys, {}));
    if (!events_.reference_changes.empty())
      co_await enforce_foreign_keys(std::exchange(events_.reference_changes, {}));
  }

  Task<> run_next_row(AfterTriggers& triggers) {
    co_await triggers.load_next_row();
    if (has_keys()) {
      const RelationDescriptor& table = triggers.get_table();
      const std::span<const Value> row = triggers.get_row();
      co_await triggers.run_row_triggers(kForeignKeyTriggerName);
      replaced_values_.row.clear();
      if (row_keys_) {
        const auto new_values = row.subspan(table.columns.size(), table.columns.size());
        replaced_values_.row.assign(new_values.begin(), new_values.end());
      }
      co_await enforce_foreign_keys(row_keys_ ? row_keys_->take_reference_changes(table, row)
                                              : std::exchange(events_.reference_changes, {}));
      co_await triggers.run_row_triggers(kUniqueKeyTriggerName);
      co_await verify_unique_keys(row_keys_ ? co_await row_keys_->take_unique_keys(table, row)
                                            : std::exchange(events_.deferrable_keys, {}));
    }
    co_await triggers.run_row_triggers();
  }

  void record_cascaded_tables(std::span<const ReferenceChange> changes) {
    for (const ReferenceChange& change : changes) {
      if (!is_key_check(change) && pass_ == nullptr)
        cascaded_table_oids_.insert(change.relation->referencing_keys[change.key_index].table_oid);
    }
  }

  Task<> enforce_foreign_keys(std::vector<ReferenceChange> changes) {
    if (changes.empty()) co_return;
    record_cascaded_tables(changes);
    ForeignKeyEnforcer enforcer(session_, &replaced_values_);
    co_await run_hiding_row_values(
        session_, enforcer.enforce_changes(std::move(changes), events_.can_be_outdated));
  }

  Task<> verify_unique_keys(std::vector<DeferrableKeyWrites> all_keys) {
    for (DeferrableKeyWrites& keys : all_keys) {
      if (!cascaded_table_oids_.contains(keys.table->oid)) {
        co_await verifier_.verify_keys(keys);
        continue;
      }
      // If a cascade has rewritten the row, PostgreSQL checks it among the events of that cascade.
      StatementEvents later_events;
      later_events.deferrable_keys.push_back(std::move(keys));
      co_await run_or_queue_events(session_, std::move(later_events));
    }
  }

  SessionContext& session_;
  DeferredPass* const pass_;
  // The keys that have run, or that `row_keys_` has, are removed.
  StatementEvents events_;
  // The tables on which a referential action of these events runs.
  std::set<uint32_t> cascaded_table_oids_;
  UniqueKeyVerifier own_verifier_;
  UniqueKeyVerifier& verifier_;
  ReplacedValues own_replaced_values_;
  ReplacedValues& replaced_values_;
  std::vector<AfterTriggers> modifications_;
  std::optional<RowKeyEvents> row_keys_;
};

}  // namespace

Task<> run_events_in_order(SessionContext& session, StatementEvents events,
                           std::span<const std::shared_ptr<TriggerGroup>> groups,
                           DeferredPass* pass) {
  EventRunner runner(session, std::move(events), groups, pass);
  co_await runner.run_events();
}

}  // namespace tessera
