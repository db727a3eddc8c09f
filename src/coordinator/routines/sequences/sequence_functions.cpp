#include "coordinator/routines/sequences/sequence_functions.h"

#include <absl/cleanup/cleanup.h>
#include <absl/numeric/int128.h>

#include <algorithm>

#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/routines/sequences/uncommitted_states.h"
#include "coordinator/schema/access_control/query_authorization.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

// Limits the option CACHE.
constexpr int64_t kMaxCacheSize = 4096;
// A reservation is at most this fraction of the sequence's values, because it can be lost.
constexpr int64_t kMinReservationCount = 65536;
// A full table is emptied, which also removes dropped sequences.
constexpr size_t kMaxRangeCount = 65536;
constexpr Privileges kReadPrivileges = kSelectPrivilege | kUsagePrivilege;

struct Sequence {
  DescriptorPtr relation;
  const SequenceDefinition* definition = nullptr;
};

void check_writable(const SessionContext& session, const RelationDescriptor& sequence,
                    std::string_view function) {
  if (sequence.persistence != RelationPersistence::kTemporary)
    session.transaction.check_writable(function);
}

Task<Sequence> load_sequence(SessionContext& session, uint32_t oid, Source source) {
  const DescriptorPtr relation = co_await session.catalog.find_object(oid, source);
  if (!relation)
    throw SqlError(SqlState::kUndefinedTable, "relation with OID {} does not exist", oid);
  if (relation->kind != RelationKind::kSequence)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a sequence)", relation->name);
  if (relation->persistence == RelationPersistence::kTemporary &&
      relation->schema != session.catalog.get_temporary_schema().name) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cannot access temporary tables of other sessions");
  }
  co_return Sequence{relation, relation->find_sequence()};
}

// Also takes ACCESS SHARE, and returns the definition under that lock.
Task<Sequence> open_sequence(SessionContext& session, uint32_t oid, Source source) {
  while (true) {
    const SessionCatalog::Stamp stamp = session.catalog.get_stamp();
    Sequence sequence = co_await load_sequence(session, oid, source);
    if (co_await session.catalog.lock_resolved_relations({&sequence.relation, 1}, stamp))
      co_return sequence;
  }
}

// The state of a former id is retired, and later deleted. Its absence therefore means an unused
// sequence only if this returns true afterwards.
Task<bool> has_current_id(SessionContext& session, const Sequence& sequence) {
  co_await session.transaction.get_cache_validation().apply_committed_changes();
  const DescriptorPtr current = co_await session.catalog.find_object(sequence.relation->oid);
  co_return current && current->id == sequence.relation->id;
}

// `numbers` are the plan's parameters after the sequence's id.
Task<Row> run_state_plan(SessionContext& session, std::shared_ptr<const StatementPlan> plan,
                         RelationId id, std::vector<int64_t> numbers,
                         ChangedKeys changed_keys = {}) {
  co_await record_state_use(session, id);
  Row parameters{Value::from_integer(static_cast<int64_t>(id))};
  for (const int64_t number : numbers) parameters.push_back(Value::from_integer(number));
  std::vector<Row> rows = co_await session.transaction.read_rows_separately(
      std::move(plan), std::move(parameters), /*snapshot=*/0, std::move(changed_keys));
  co_return rows.empty() ? Row() : std::move(rows.front());
}

// Returns the number of setval calls, which is negative if the state has been retired.
Task<int64_t> reset_state(SessionContext& session, RelationId id, SequencePosition position,
                          ChangedKeys changed_keys) {
  std::vector<int64_t> numbers{position.last_value, position.is_called ? 1 : 0};
  const Row state = co_await run_state_plan(session, session.loop.catalog_plans.reset_sequence, id,
                                            std::move(numbers), std::move(changed_keys));
  co_return state.at(0).get_integer();
}

// Returns the number of values from `first` to the sequence's limit.
absl::int128 count_values_from(const SequenceDefinition& definition, int64_t first) {
  const absl::int128 limit = definition.increment > 0 ? definition.max_value : definition.min_value;
  return (limit - first) / definition.increment + 1;
}

int64_t get_cycle_start(const SequenceDefinition& definition) {
  return definition.increment > 0 ? definition.min_value : definition.max_value;
}

int64_t compute_value(const Sequence& sequence, int64_t base, absl::int128 index) {
  const SequenceDefinition& definition = *sequence.definition;
  if (const absl::int128 count = count_values_from(definition, base); index >= count) {
    if (!definition.is_cyclic) {
      const bool is_ascending = definition.increment > 0;
      throw SqlError(SqlState::kSequenceGeneratorLimitExceeded,
                     R"(nextval: reached {} value of sequence "{}" ({}))",
                     is_ascending ? "maximum" : "minimum", sequence.relation->name,
                     is_ascending ? definition.max_value : definition.min_value);
    }
    base = get_cycle_start(definition);
    index = (index - count) % count_values_from(definition, base);
  }
  return static_cast<int64_t>(base + index * definition.increment);
}

int64_t choose_reservation_size(const SequenceDefinition& definition, SequenceRange& range,
                                TimePoint now) {
  const int64_t size = range.sizer.choose_size(now, range.waiter_count + 1);
  const absl::int128 limit =
      count_values_from(definition, get_cycle_start(definition)) / kMinReservationCount;
  return std::max(std::min(definition.cache_size, kMaxCacheSize),
                  static_cast<int64_t>(std::min<absl::int128>(size, limit)));
}

// Returns the position of a sequence without a state row.
SequencePosition get_initial_position(const Sequence& sequence) {
  const StorageOrigin& origin = sequence.relation->origin;
  return {origin.last_value.value_or(sequence.definition->start_value), origin.is_called};
}

// `state` is a row of the state table, or empty.
SequencePosition compute_position(const Sequence& sequence, const Row& state) {
  const SequenceDefinition& definition = *sequence.definition;
  if (state.empty()) return get_initial_position(sequence);
  const int64_t base = state[1].get_integer();
  absl::int128 count = state[2].get_integer();
  if (!definition.is_cyclic) count = std::min(count, count_values_from(definition, base));
  return {count == 0 ? base : compute_value(sequence, base, count - 1), count > 0};
}

// Returns the position for a dump, which must not precede a value that its rows have. A later
// setval, ALTER SEQUENCE or DROP SEQUENCE is therefore ignored. Returns nothing unless `argument`
// is a sequence at the transaction's snapshot.
Task<std::optional<SequencePosition>> read_dumped_position(SessionContext& session,
                                                           SequenceArgument argument,
                                                           bool follows_name) {
  const auto catalog = co_await session.system_catalog.load_relation_reader();
  const RelationObject* object = find_object(catalog->get_objects().relations, argument.oid);
  if (argument.name) {
    const ast::TableName name = co_await parse_authorized_name(session, *argument.name);
    object = catalog->find_relation(name.schema, name.name);
  } else if (follows_name) {
    if (const DescriptorPtr named = co_await session.catalog.find_object(argument.oid))
      object = catalog->find_relation(named->schema, named->name);
  }
  if (object == nullptr || object->kind != RelationObject::Kind::kSequence) co_return std::nullopt;
  const Sequence sequence{std::make_shared<RelationDescriptor>(*object->descriptor),
                          &get_sequence(*object->descriptor)};
  const DescriptorPtr current = co_await session.catalog.find_object(object->oid, Source::kCatalog);
  const bool is_current = current && current->id == sequence.relation->id;
  co_await session.access.require_privilege(is_current ? current : sequence.relation,
                                            kReadPrivileges);
  // The session itself can have called setval.
  if (sequence.relation->persistence == RelationPersistence::kTemporary) co_return std::nullopt;
  const auto& plan = session.loop.catalog_plans.select_sequence_state;
  Row parameters{Value::from_integer(static_cast<int64_t>(sequence.relation->id))};
  const std::vector<Row> old_states =
      co_await session.transaction.read_rows_at_snapshot(plan, std::move(parameters));
  const Row old_state = old_states.empty() ? Row() : old_states.front();
  const Row state = co_await run_state_plan(session, plan, sequence.relation->id, {});
  const auto get_reset_count = [](const Row& row) {
    return row.empty() ? 0 : row[0].get_integer();
  };
  const auto get_reserved_count = [](const Row& row) {
    return row.empty() ? 0 : row[2].get_integer();
  };
  const bool is_continued = get_reset_count(state) == get_reset_count(old_state) &&
                            get_reserved_count(state) >= get_reserved_count(old_state);
  co_return compute_position(sequence, is_continued ? state : old_state);
}

// Returns false if the state can have been retired.
Task<bool> reserve_values(SessionContext& session, const Sequence& sequence, SequenceRange& range) {
  const int64_t size = choose_reservation_size(*sequence.definition, range, session.get_time());
  const SequencePosition initial = get_initial_position(sequence);
  std::vector<int64_t> numbers{initial.last_value, size, initial.is_called ? 1 : 0};
  const Row state =
      co_await run_state_plan(session, session.loop.catalog_plans.reserve_sequence_values,
                              sequence.relation->id, std::move(numbers));
  const bool is_current = state[0].get_integer() >= 0 && co_await has_current_id(session, sequence);
  range.sizer.record_end(session.get_time());
  if (!is_current) co_return false;
  range.reset_count = state[0].get_integer();
  range.reservation_timestamp =
      session.transaction.get_distributed_transaction().get_latest_timestamp();
  range.base = state[1].get_integer();
  range.end_index = state[2].get_integer();
  range.next_index = range.end_index - size;
  range.returned_end_index = 0;
  co_return true;
}

// Makes `range` valid for `sequence`, with at least one value. Returns false if its state can have
// been retired.
Task<bool> refill_range(SessionContext& session, const Sequence& sequence, SequenceRange& range) {
  range.is_busy = true;
  const absl::Cleanup release_range = [&range] {
    range.is_busy = false;
    range.released.notify_all();
  };
  if (!range.is_empty()) {
    const Row state = co_await run_state_plan(
        session, session.loop.catalog_plans.select_sequence_state, sequence.relation->id, {});
    if (state.empty() || state[0].get_integer() != range.reset_count) {
      range.next_index = range.end_index;
    } else if (range.has_returned_values() && state[2].get_integer() != range.end_index) {
      // Another loop has reserved a later value.
      range.next_index = range.returned_end_index;
    }
  }
  if (range.is_empty() && !co_await reserve_values(session, sequence, range)) co_return false;
  range.verified_entry = sequence.relation;
  co_return true;
}

Task<> wait_for_refill(SessionContext& session, SequenceRange& range) {
  ++range.waiter_count;
  const absl::Cleanup end_wait = [&range] { --range.waiter_count; };
  co_await session.transaction.wait_on_queue(range.released);
}

void record_taken_value(SessionSequenceValues& values,
                        const std::shared_ptr<SequenceRange>& range) {
  using TakenValues = SessionSequenceValues::TakenValues;
  auto entry = std::ranges::find(values.taken_values, range, &TakenValues::range);
  if (entry == values.taken_values.end()) entry = values.taken_values.insert(entry, {range});
  if (entry->end_index != range->next_index || entry->reset_count != range->reset_count)
    entry->first_index = range->next_index;
  entry->reset_count = range->reset_count;
  entry->end_index = range->next_index + 1;
}

std::shared_ptr<SequenceRange> open_range(SequenceRanges& ranges, RelationId id) {
  if (ranges.size() > kMaxRangeCount) ranges.clear();
  std::shared_ptr<SequenceRange>& range = ranges[id];
  if (!range) range = std::make_shared<SequenceRange>();
  return range;
}

using ResolvedName = SessionSequenceValues::ResolvedName;

// Returns null if `values` has no entry for `argument`.
ResolvedName* find_resolved_name(SessionSequenceValues& values, const SequenceArgument& argument) {
  const auto entry = std::ranges::find_if(values.resolved_names, [&](const ResolvedName& resolved) {
    return resolved.text.empty() ? !argument.name && resolved.sequence->oid == argument.oid
                                 : argument.name == resolved.text;
  });
  return entry == values.resolved_names.end() ? nullptr : &*entry;
}

// Makes `resolved` the entry for `argument`, and returns that entry.
const ResolvedName& store_resolved_name(SessionSequenceValues& values,
                                        const SequenceArgument& argument, ResolvedName resolved) {
  constexpr size_t kMaxNameCount = 8;
  // Another name of the sequence must not return values of a range that the loop has replaced.
  std::erase_if(values.resolved_names, [&](const ResolvedName& other) {
    return other.sequence->oid == resolved.sequence->oid && other.range != resolved.range;
  });
  if (ResolvedName* entry = find_resolved_name(values, argument))
    return *entry = std::move(resolved);
  std::vector<ResolvedName>& names = values.resolved_names;
  if (names.size() == kMaxNameCount) names.erase(names.begin());
  return names.emplace_back(std::move(resolved));
}

// Takes the next value from the range of `resolved`.
int64_t take_value(SessionContext& session, const ResolvedName& resolved) {
  SessionSequenceValues& values = session.sequence_values;
  const DescriptorPtr& relation = resolved.sequence;
  SequenceRange& range = *resolved.range;
  TransactionSpeculation& speculation = session.transaction.get_speculation();
  // With a cache, PostgreSQL's values do not follow the order of the sessions' calls either.
  if (get_sequence(*relation).cache_size == 1) speculation.record_order_dependence();
  if (speculation.is_non_interactive()) record_taken_value(values, resolved.range);
  session.transaction.get_distributed_transaction().observe_timestamp(range.reservation_timestamp);
  const int64_t value =
      compute_value({relation, &get_sequence(*relation)}, range.base, range.next_index++);
  values.last_oid = relation->oid;
  ++values.nextval_count;
  return values.current_values[relation->oid] = value;
}

}  // namespace

Task<uint32_t> resolve_sequence_oid(SessionContext& session, SequenceArgument argument) {
  if (!argument.name) co_return argument.oid;
  const ast::TableName name = co_await parse_authorized_name(session, *argument.name);
  DescriptorPtr relation = co_await session.catalog.find_relation(name);
  if (relation && relation->kind != RelationKind::kSequence)
    relation = co_await session.catalog.find_relation(name, Source::kCatalog);
  if (relation) co_return relation->oid;
  co_await session.catalog.check_schema(name);
  throw make_undefined_table_error(name);
}

std::optional<int64_t> try_advance_sequence(SessionContext& session, SequenceArgument argument) {
  const ResolvedName* entry = find_resolved_name(session.sequence_values, argument);
  if (entry == nullptr) return std::nullopt;
  const ResolvedName& resolved = *entry;
  if ((argument.needs_privilege && !resolved.has_privilege) ||
      resolved.catalog_stamp != session.catalog.get_stamp() || resolved.range->is_empty() ||
      resolved.range->has_returned_values() ||
      !session.access_share_locks.try_lock_tables({&resolved.sequence, 1})) {
    return std::nullopt;
  }
  if (!session.transaction.get_cache_validation().try_use_cache()) {
    if (!session.statement->has_deferred_validation) return std::nullopt;
    ++session.sequence_values.unvalidated_count;
  }
  check_writable(session, *resolved.sequence, "nextval()");
  return take_value(session, resolved);
}

Task<int64_t> advance_sequence(SessionContext& session, SequenceArgument argument) {
  const auto stamp = session.catalog.get_stamp();
  const uint32_t oid = co_await resolve_sequence_oid(session, argument);
  Sequence sequence = co_await open_sequence(session, oid, Source::kCache);
  check_writable(session, *sequence.relation, "nextval()");
  for (;; sequence = co_await load_sequence(session, oid, Source::kCache)) {
    if (argument.needs_privilege)
      co_await session.access.require_privilege(sequence.relation,
                                                kUsagePrivilege | kUpdatePrivilege);
    const std::shared_ptr<SequenceRange> range =
        open_range(session.loop.sequence_ranges, sequence.relation->id);
    // No invalidation replaces an entry among the transaction's own changes.
    if (range->verified_entry != sequence.relation || range->is_empty() ||
        range->has_returned_values() || session.catalog.has_changed_entry(*sequence.relation)) {
      if (range->is_busy) {
        co_await wait_for_refill(session, *range);
        continue;
      }
      if (!co_await refill_range(session, sequence, *range)) {
        session.loop.descriptor_cache.invalidate_descriptor(sequence.relation);
        continue;
      }
    }
    ResolvedName resolved{std::string(argument.name.value_or("")), stamp, sequence.relation, range,
                          argument.needs_privilege};
    SessionSequenceValues& values = session.sequence_values;
    co_return take_value(session, store_resolved_name(values, argument, std::move(resolved)));
  }
}

void mark_sequence_values(SessionContext& session) {
  SessionSequenceValues& values = session.sequence_values;
  values.marked_values = values.current_values;
  values.marked_oid = values.last_oid;
  values.taken_values.clear();
}

void undo_sequence_calls(SessionContext& session) {
  SessionSequenceValues& values = session.sequence_values;
  values.current_values = values.marked_values;
  values.last_oid = values.marked_oid;
  for (const auto& [range, reset_count, first_index, end_index] : values.taken_values) {
    if (range->is_busy || range->reset_count != reset_count || range->next_index != end_index)
      continue;
    range->next_index = first_index;
    range->returned_end_index = std::max(range->returned_end_index, end_index);
  }
  values.taken_values.clear();
}

Task<int64_t> get_current_sequence_value(SessionContext& session, SequenceArgument argument) {
  const uint32_t oid = co_await resolve_sequence_oid(session, argument);
  const Sequence sequence = co_await load_sequence(session, oid, Source::kCache);
  co_await session.access.require_privilege(sequence.relation, kReadPrivileges);
  const auto& values = session.sequence_values.current_values;
  const auto value = values.find(sequence.relation->oid);
  if (value == values.end()) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(currval of sequence "{}" is not yet defined in this session)",
                   sequence.relation->name);
  }
  co_return value->second;
}

Task<int64_t> get_last_sequence_value(SessionContext& session) {
  const SessionSequenceValues& values = session.sequence_values;
  if (values.last_oid != 0) {
    if (const DescriptorPtr relation = co_await session.catalog.find_object(values.last_oid)) {
      co_await session.access.require_privilege(relation, kReadPrivileges);
      co_return values.current_values.at(values.last_oid);
    }
  }
  throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                 "lastval is not yet defined in this session");
}

Task<SequencePosition> read_sequence_position(SessionContext& session, SequenceArgument argument,
                                              bool follows_name) {
  if (session.system_catalog.is_dump_transaction()) {
    if (const auto position = co_await read_dumped_position(session, argument, follows_name))
      co_return *position;
  }
  const uint32_t oid = co_await resolve_sequence_oid(session, argument);
  const Sequence sequence = co_await load_sequence(session, oid, Source::kCatalog);
  co_await session.access.require_privilege(sequence.relation, kReadPrivileges);
  const Row state = co_await run_state_plan(
      session, session.loop.catalog_plans.select_sequence_state, sequence.relation->id, {});
  if (!co_await has_current_id(session, sequence))
    co_return co_await read_sequence_position(session, argument, follows_name);
  co_return compute_position(sequence, state);
}

Task<bool> store_sequence_position(SessionContext& session, RelationId id,
                                   SequencePosition position) {
  co_return co_await reset_state(session, id, position, {}) >= 0;
}

Task<SequencePosition> retire_sequence_state(SessionContext& session,
                                             const RelationDescriptor& relation) {
  const Sequence sequence{std::make_shared<RelationDescriptor>(relation), &get_sequence(relation)};
  const SequencePosition initial = get_initial_position(sequence);
  Row parameters{Value::from_integer(static_cast<int64_t>(relation.id)),
                 Value::from_integer(initial.last_value),
                 Value::from_integer(initial.is_called ? 1 : 0)};
  session.sequence_values.has_retired_state = true;
  // Reservations commit separately, so the transaction's snapshot can miss them.
  const std::optional<Row> state =
      co_await session.transaction.run_plan(session.loop.catalog_plans.retire_sequence,
                                            std::move(parameters), IsolationLevel::kReadCommitted);
  co_return compute_position(sequence, state.value_or(Row()));
}

Task<> free_sequence_state(SessionContext& session, const RelationDescriptor& relation) {
  if (relation.persistence != RelationPersistence::kTemporary) {
    co_await retire_sequence_state(session, relation);
    co_return;
  }
  Row parameters{Value::from_integer(static_cast<int64_t>(relation.id))};
  co_await session.transaction.run_plan(session.loop.catalog_plans.delete_sequence_state,
                                        std::move(parameters), IsolationLevel::kReadCommitted);
}

Task<> set_sequence_value(SessionContext& session, SequenceArgument argument, int64_t value,
                          bool is_called) {
  argument = {.oid = co_await resolve_sequence_oid(session, argument)};
  const Sequence sequence = co_await open_sequence(session, argument.oid, Source::kCatalog);
  co_await session.access.require_privilege(sequence.relation, kUpdatePrivilege);
  check_writable(session, *sequence.relation, "setval()");
  const SequenceDefinition& definition = *sequence.definition;
  if (value < definition.min_value || value > definition.max_value) {
    throw SqlError(SqlState::kNumericValueOutOfRange,
                   R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))", value,
                   sequence.relation->name, definition.min_value, definition.max_value);
  }
  co_await session.transaction.get_distributed_transaction().verify_advisory_locks();
  const CatalogKey key = get_oid_key(*sequence.relation);
  ChangedKeys changed_keys;
  if (sequence.relation->persistence != RelationPersistence::kTemporary)
    changed_keys.keys.push_back(key);
  const absl::Cleanup discard_range = [&] { session.loop.descriptor_cache.invalidate_key(key); };
  const SequencePosition position{value, is_called};
  if (co_await reset_state(session, sequence.relation->id, position, std::move(changed_keys)) < 0 ||
      !co_await has_current_id(session, sequence)) {
    co_return co_await set_sequence_value(session, argument, value, is_called);
  }
  if (is_called) session.sequence_values.current_values[sequence.relation->oid] = value;
}

}  // namespace tessera
