#include "coordinator/events/deferred_events.h"

#include <set>

#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "catalog/triggers.h"
#include "coordinator/events/deferrable_keys.h"
#include "coordinator/events/event_runner.h"
#include "coordinator/events/foreign_keys/enforcement.h"
#include "coordinator/events/foreign_keys/key_definition.h"
#include "coordinator/routines/procedural/trigger_call.h"
#include "coordinator/state/session_context.h"
#include "coordinator/state/transaction_block.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/spill/row_spool.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {
namespace {

// Fewer bytes of deferred rows are not worth a write.
constexpr size_t kMinSpilledRowSize = 512;

[[noreturn]] void throw_not_deferrable(std::string_view name) {
  throw SqlError(SqlState::kWrongObjectType, R"(constraint "{}" is not deferrable)", name);
}

// Returns the OIDs of the foreign keys and indexes that are called `name`, in the first schema that
// has such a constraint.
Task<std::vector<uint32_t>> resolve_constraint(SessionContext& session,
                                               std::span<const DescriptorPtr> entries,
                                               const ast::TableName& name,
                                               bool must_be_deferrable) {
  co_await session.catalog.check_schema(name);
  for (const std::string& schema :
       name.schema.empty() ? session.catalog.get_search_path() : std::span(&name.schema, 1)) {
    bool is_found = false;
    std::vector<uint32_t> oids;
    for (const DescriptorPtr& table : entries) {
      if (const TriggerDescriptor* trigger = find_trigger(*table, name.name);
          table->schema == schema && trigger != nullptr && trigger->is_constraint) {
        if (must_be_deferrable && trigger->timing == ConstraintTiming::kNotDeferrable)
          throw_not_deferrable(name.name);
        is_found = true;
        oids.push_back(trigger->oid);
      }
      if (table->schema != schema || !has_constraint(*table, name.name)) continue;
      const ForeignKey* key = find_foreign_key(*table, name.name);
      const IndexDescriptor* index = find_index(*table, name.name);
      if (must_be_deferrable &&
          (key == nullptr || key->timing == ConstraintTiming::kNotDeferrable) &&
          (index == nullptr || !index->is_deferrable())) {
        throw_not_deferrable(name.name);
      }
      is_found = true;
      if (key != nullptr) oids.push_back(key->oid);
      if (index != nullptr) oids.push_back(index->oid);
    }
    if (is_found) co_return oids;
  }
  throw SqlError(SqlState::kUndefinedObject, R"(constraint "{}" does not exist)", name.name);
}

// Whether the transaction has dropped the key of `change` since it made the change.
bool is_key_dropped(const SessionCatalog& catalog, const ReferenceChange& change) {
  const auto is_same_key = [&old_key = change.get_key()](const ForeignKey& key) {
    return key.oid == old_key.oid && (key.oid != 0 || key.name == old_key.name);
  };
  return std::ranges::any_of(catalog.get_changes(), [&](const auto& entry) {
    const DescriptorPtr& table = entry.second;
    return table && table->oid == change.relation->get_root_oid() &&
           std::ranges::none_of(table->foreign_keys, is_same_key) &&
           std::ranges::none_of(table->referencing_keys, is_same_key, &ReferencingKey::key);
  });
}

void merge_change(const ReferenceChange& change, std::vector<ReferenceChange>& changes) {
  const auto same = std::ranges::find_if(changes, [&](const ReferenceChange& other) {
    return other.relation->id == change.relation->id &&
           other.relation->oid == change.relation->oid && other.kind == change.kind &&
           other.relation->version == change.relation->version &&
           other.key_index == change.key_index;
  });
  if (same == changes.end()) return changes.push_back(change);
  for (const auto& [value, position] : change.values) {
    uint64_t& first_position = same->values.try_emplace(value, position).first->second;
    first_position = std::min(first_position, position);
  }
  std::ranges::copy(change.spilled_values, std::back_inserter(same->spilled_values));
}

// Returns `keys` for `table`, which is a later version of their table or null, unless their index
// has been dropped. If the transaction has rewritten the table, the copy has written all of its
// keys again.
std::optional<DeferrableKeyWrites> rebind_keys(DeferrableKeyWrites keys, DescriptorPtr table) {
  if (!table) return std::nullopt;
  const auto index = std::ranges::find(table->indexes, keys.get_index().oid, &IndexDescriptor::oid);
  if (index == table->indexes.end()) return std::nullopt;
  keys.position = index - table->indexes.begin();
  keys.table = std::move(table);
  return keys;
}

}  // namespace

DeferredEvents::DeferredEvents(SessionContext& session)
    : session_(session), charge_(session.memory_account) {}

const std::shared_ptr<SpillFile>& DeferredEvents::open_key_file() {
  if (!file_) {
    file_ = session_.loop.spill_storage->create_file(
        create_spill_quota(session_.settings.get_values().temp_file_limit));
  }
  return file_;
}

void DeferredEvents::reject_pending_events(const RelationDescriptor& table,
                                           std::string_view command) const {
  const auto is_pending = [&](const Event& event) {
    if (event.state == Event::State::kFinished) return false;
    if (const auto* change = std::get_if<ReferenceChange>(&event.constraint))
      return change->relation->get_root_oid() == table.get_root_oid();
    const auto* trigger = std::get_if<TriggerReference>(&event.constraint);
    return trigger != nullptr &&
           event.changed_rows->trigger_events[trigger->modification_index]
                   .triggers->relation->get_root_oid() == table.get_root_oid();
  };
  if (std::ranges::none_of(events_, is_pending)) return;
  throw SqlError(SqlState::kObjectInUse, R"(cannot {} "{}" because it has pending trigger events)",
                 command, table.name)
      .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first.");
}

bool DeferredEvents::is_deferred(const Constraint& constraint,
                                 const StatementEvents* changed_rows) const {
  const auto has_deferred_mode = [&](const auto& descriptor) {
    return modes_.is_deferred(descriptor.oid, descriptor.timing);
  };
  return std::visit(
      Overloaded{
          [&](const ReferenceChange& change) { return has_deferred_mode(change.get_key()); },
          [&](const DeferrableKeyWrites& keys) { return has_deferred_mode(keys.get_index()); },
          [&](const TriggerReference& trigger) {
            return has_deferred_mode(*changed_rows->trigger_events[trigger.modification_index]
                                          .triggers->triggers[trigger.trigger_index]
                                          .descriptor);
          }},
      constraint);
}

Task<> DeferredEvents::take_deferred_events(StatementEvents& events) {
  std::shared_ptr<const StatementEvents> changed_rows;
  if (!events.trigger_events.empty()) changed_rows = co_await take_triggers(events);
  for (DeferrableKeyWrites& keys : std::exchange(events.deferrable_keys, {})) {
    if (modes_.is_deferred(keys.get_index().oid, keys.get_index().timing)) {
      co_await add_unique_keys(std::move(keys), changed_rows);
    } else {
      events.deferrable_keys.push_back(std::move(keys));
    }
  }
  for (ReferenceChange& change : events.reference_changes) {
    if (get_referential_action(change) != ReferentialAction::kNoAction ||
        !modes_.is_deferred(change.get_key().oid, change.get_key().timing))
      continue;
    if (get_memory_size() > kMaxPendingKeySize &&
        tessera::get_memory_size(change) > kMinSpilledKeySize)
      co_await spill_values(change, open_key_file());
    const size_t byte_count = tessera::get_memory_size(change);
    add_event(std::exchange(change, {}), changed_rows, byte_count);
  }
  std::erase_if(events.reference_changes,
                [](const ReferenceChange& change) { return !change.relation; });
}

Task<std::shared_ptr<const StatementEvents>> DeferredEvents::take_triggers(
    StatementEvents& events) {
  std::vector<TriggerReference> triggers;
  for (TriggerReference trigger; trigger.modification_index < events.trigger_events.size();
       ++trigger.modification_index) {
    TriggerEvents& modification = events.trigger_events[trigger.modification_index];
    for (trigger.trigger_index = 0; trigger.trigger_index < modification.functions.size();
         ++trigger.trigger_index) {
      if (is_deferred(trigger, &events) &&
          std::exchange(modification.functions[trigger.trigger_index], nullptr) &&
          modification.fires_row_trigger[trigger.trigger_index])
        triggers.push_back(trigger);
    }
  }
  if (triggers.empty()) co_return nullptr;
  session_.block->reject_if_restricted("fire deferred trigger");
  const auto changed_rows = std::make_shared<StatementEvents>();
  changed_rows->row_order = events.row_order;
  size_t byte_count = sizeof(StatementEvents) + std::span(events.row_order).size_bytes();
  for (const TriggerEvents& modification : events.trigger_events) {
    changed_rows->trigger_events.push_back(
        {.triggers = modification.triggers, .rows = modification.rows});
    if (!modification.rows) continue;
    modification.rows->close_last_block();
    if (const size_t size = modification.rows->get_memory_size();
        size > kMinSpilledRowSize && get_memory_size() + size > kMaxPendingKeySize) {
      // A file for each statement would use up the file descriptors.
      modification.rows->replace_file(open_key_file());
      co_await modification.rows->write_blocks();
    }
    byte_count += sizeof(RowSpool) + modification.rows->get_memory_size();
  }
  open_key_indexes_.clear();
  for (const TriggerReference& trigger : triggers)
    add_event(trigger, changed_rows, std::exchange(byte_count, 0));
  co_return changed_rows;
}

Task<> DeferredEvents::add_unique_keys(DeferrableKeyWrites keys,
                                       std::shared_ptr<const StatementEvents> changed_rows) {
  const uint32_t index_oid = keys.get_index().oid;
  if (const auto open = open_key_indexes_.find(index_oid); open != open_key_indexes_.end()) {
    auto& earlier_keys = std::get<DeferrableKeyWrites>(events_[open->second].constraint);
    earlier_keys.operations += keys.operations;
    std::ranges::move(keys.spilled_operations, std::back_inserter(earlier_keys.spilled_operations));
    if (earlier_keys.operations.size() > kMaxPendingKeySize)
      co_await spill_operations(earlier_keys, open_key_file());
    co_return;
  }
  if (get_memory_size() > kMaxPendingKeySize && keys.operations.size() > kMinSpilledKeySize)
    co_await spill_operations(keys, open_key_file());
  const size_t byte_count = keys.operations.size();
  add_event(std::move(keys), changed_rows, byte_count);
  if (!changed_rows) open_key_indexes_[index_oid] = events_.size() - 1;
}

void DeferredEvents::add_event(Constraint constraint,
                               std::shared_ptr<const StatementEvents> changed_rows,
                               size_t byte_count) {
  byte_count += get_memory_size() + sizeof(Event);
  if (byte_count > kDefaultStatementMemoryLimit) {
    throw SqlError(SqlState::kOutOfMemory, "out of memory")
        .with_detail(fmt::format("The transaction has deferred events of more than {} bytes.",
                                 kDefaultStatementMemoryLimit))
        .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first, or use several transactions.");
  }
  // The allocator and the spare capacity of `events_` add about as much again.
  charge_.set_size(2 * byte_count);
  events_.push_back({std::move(constraint), std::move(changed_rows), byte_count,
                     session_.transaction.get_distributed_transaction().get_savepoint_id()});
}

Task<> DeferredEvents::set_constraints(const ast::SetConstraintsStatement& statement) {
  if (statement.constraints.empty()) {
    modes_.set_all_modes(statement.is_deferred);
  } else {
    std::vector<DescriptorPtr> entries = co_await session_.catalog.list_entries();
    project_listed_partitions(entries);
    std::set<std::pair<std::string_view, std::string_view>> resolved_names;
    TimeSlice time_slice(session_.loop.event_loop);
    for (const ast::TableName& name : statement.constraints) {
      if (!resolved_names.emplace(name.schema, name.name).second) continue;
      co_await time_slice.yield_if_expired();
      session_.transaction.throw_if_canceled();
      const std::vector<uint32_t> oids =
          co_await resolve_constraint(session_, entries, name, statement.is_deferred);
      for (const uint32_t oid : oids) modes_.set_mode(oid, statement.is_deferred);
    }
  }
  if (!statement.is_deferred) co_await run_pending_events(/*includes_deferred=*/false);
}

Task<> DeferredEvents::run_all_events() {
  while (has_events()) co_await run_pending_events(/*includes_deferred=*/true);
}

// Each pass starts all of its events first, so SET CONSTRAINTS in a trigger runs only newer ones.
Task<> DeferredEvents::run_pending_events(bool includes_deferred) {
  const NestedStatementScope scope(session_, StatementCaller::kCommand);
  for (size_t next_index = 0; next_index < events_.size();) {
    std::vector<size_t> indexes;
    for (; next_index < events_.size(); ++next_index) {
      Event& event = events_[next_index];
      if (event.state != Event::State::kPending ||
          (!includes_deferred && is_deferred(event.constraint, event.changed_rows.get())))
        continue;
      event.state = Event::State::kStarted;
      started_indexes_.push_back(next_index);
      indexes.push_back(next_index);
    }
    open_key_indexes_.clear();
    co_await run_started_events(indexes);
  }
}

Task<> DeferredEvents::run_started_events(std::span<const size_t> indexes) {
  // Consecutive statements without triggers share a batch.
  std::vector<std::span<const size_t>> batches;
  for (size_t start = 0, end = 0; start < indexes.size(); start = end) {
    while (end < indexes.size() &&
           events_[indexes[end]].changed_rows == events_[indexes[start]].changed_rows)
      ++end;
    batches.push_back(indexes.subspan(start, end - start));
  }
  DeferredPass pass{UniqueKeyVerifier(session_)};
  const bool has_trigger =
      !batches.empty() && (batches.size() > 1 || events_[indexes[0]].changed_rows);
  // By the index in `batches`.
  std::map<size_t, std::vector<DeferrableKeyWrites>> unique_keys;
  for (size_t number = 0; number < batches.size(); ++number) {
    for (const size_t index : batches[number]) {
      const auto* written_keys = std::get_if<DeferrableKeyWrites>(&events_[index].constraint);
      if (written_keys == nullptr) continue;
      DescriptorPtr table =
          co_await session_.catalog.find_object(written_keys->table->get_root_oid());
      std::optional<DeferrableKeyWrites> keys = rebind_keys(*written_keys, std::move(table));
      if (!keys) continue;
      if (has_trigger) co_await pass.unique_keys.keep_duplicate_keys(*keys);
      if (!has_trigger || !keys->operations.empty())
        unique_keys[number].push_back(std::move(*keys));
    }
  }
  for (size_t number = 0; number < batches.size(); ++number) {
    const std::span<const size_t> batch = batches[number];
    const auto changed_rows = events_[batch[0]].changed_rows;
    StatementEvents events = changed_rows ? *changed_rows : StatementEvents();
    events.can_be_outdated = true;
    if (auto keys = unique_keys.extract(number)) {
      // A trigger can have changed the table.
      for (DeferrableKeyWrites& old_keys : keys.mapped()) {
        DescriptorPtr table = co_await session_.catalog.find_object(old_keys.table->get_root_oid());
        if (auto new_keys = rebind_keys(std::move(old_keys), std::move(table)))
          events.deferrable_keys.push_back(std::move(*new_keys));
      }
    }
    for (const size_t index : batch) {
      const auto* change = std::get_if<ReferenceChange>(&events_[index].constraint);
      if (change != nullptr && !is_key_dropped(session_.catalog, *change))
        merge_change(*change, events.reference_changes);
    }
    const std::vector<DescriptorPtr> tables = co_await load_triggers(batch, events);
    pass.replaced_values.command_id = events_[batch.back()].next_command_id;
    co_await run_events_in_order(session_, std::move(events), /*groups=*/{},
                                 has_trigger ? &pass : nullptr);
    for (const size_t index : batch) events_[index].state = Event::State::kFinished;
  }
  StatementEvents last_checks{.can_be_outdated = true};
  for (const ReferenceChange& change : pass.replaced_values.changes) {
    if (!is_key_dropped(session_.catalog, change))
      merge_change(change, last_checks.reference_changes);
  }
  if (!last_checks.reference_changes.empty())
    co_await run_events_in_order(session_, std::move(last_checks), /*groups=*/{});
}

// A trigger sees the current names of its table, its columns and itself.
Task<std::vector<DescriptorPtr>> DeferredEvents::load_triggers(std::span<const size_t> indexes,
                                                               StatementEvents& events) {
  std::vector<DescriptorPtr> tables;
  for (const size_t index : indexes) {
    const auto* reference = std::get_if<TriggerReference>(&events_[index].constraint);
    if (reference == nullptr) continue;
    const auto [modification_index, trigger_index] = *reference;
    TriggerEvents& modification = events.trigger_events[modification_index];
    DescriptorPtr table = modification.triggers->relation;
    if (session_.catalog.has_changed_entry(*table))
      table = co_await session_.catalog.find_object(table->oid);
    if (!table) continue;
    const uint32_t oid = modification.triggers->triggers[trigger_index].descriptor->oid;
    const auto trigger = std::ranges::find(table->triggers, oid, &TriggerDescriptor::oid);
    if (trigger == table->triggers.end()) continue;
    tables.push_back(table);
    modification.functions.resize(modification.triggers->triggers.size());
    modification.functions[trigger_index] =
        co_await load_stored_trigger(session_, *table, *trigger);
  }
  co_return tables;
}

Task<> DeferredEvents::verify_table_keys(DescriptorPtr table) {
  for (size_t index = 0; index < events_.size(); ++index) {
    const auto* written_keys = std::get_if<DeferrableKeyWrites>(&events_[index].constraint);
    if (written_keys == nullptr || events_[index].state != Event::State::kPending) continue;
    if (const auto keys = rebind_keys(*written_keys, table))
      co_await UniqueKeyVerifier(session_).verify_keys(*keys);
  }
}

void DeferredEvents::restore_mark(const Mark& mark) {
  for (; started_indexes_.size() > mark.started_count; started_indexes_.pop_back())
    events_[started_indexes_.back()].state = Event::State::kPending;
  if (mark.event_count < events_.size()) {
    events_.resize(mark.event_count);
    charge_.shrink_to(2 * get_memory_size());
    open_key_indexes_.clear();
  }
  modes_.restore_mark(mark.modes);
}

void DeferredEvents::end_transaction() {
  modes_ = {};
  events_ = std::vector<Event>();
  started_indexes_ = std::vector<size_t>();
  open_key_indexes_.clear();
  file_.reset();
  charge_.shrink_to(0);
}

}  // namespace tessera
