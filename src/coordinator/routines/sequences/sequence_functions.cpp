#include "coordinator/routines/sequences/sequence_functions.h"

#include <absl/cleanup/cleanup.h>
#include <absl/numeric/int128.h>

#include <algorithm>

#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/routines/sequences/retired_states.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/catalog/invalidation.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

// Bounds how long a loop that missed an invalidation uses a range from before DROP or setval.
constexpr Duration kVerificationInterval = 1s;
// Values are reserved one at a time, and so are consecutive across coordinators, until a loop needs
// more reservations than this within kBurstInterval. Each further one is twice as large.
constexpr int kMaxSingleReservationCount = 32;
constexpr Duration kBurstInterval = 1s;
constexpr int64_t kMaxReservationSize = 4096;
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

Task<Sequence> resolve_sequence(SessionContext& session, const ast::TableName& name,
                                Source source) {
  DescriptorPtr relation = co_await session.catalog.find_relation(name, source);
  if (relation && !relation->sequence)
    relation = co_await session.catalog.find_relation(name, Source::kCatalog);
  if (!relation) {
    co_await session.catalog.check_schema(name);
    throw make_undefined_table_error(name);
  }
  const auto& definition = relation->sequence;
  if (!definition)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a sequence)", name.name);
  co_return Sequence{relation, &*definition};
}

// Reads the whole catalog. Returns null if the entry has been dropped.
Task<DescriptorPtr> find_entry_by_oid(SessionCatalog& catalog, uint32_t oid) {
  const std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
  const auto entry = std::ranges::find(entries, oid, &RelationDescriptor::oid);
  co_return entry != entries.end() ? *entry : nullptr;
}

// Like lock_resolved_relations, but throws kStalePlan if `relation` has been renamed. The plan has
// the old name, whereas a default or a view follows its sequence.
Task<bool> lock_sequence(SessionContext& session, DescriptorPtr relation,
                         SessionCatalog::Stamp stamp) {
  SessionCatalog& catalog = session.catalog;
  if (co_await catalog.lock_resolved_relations({&relation, 1}, stamp)) co_return true;
  const DescriptorPtr current =
      co_await catalog.find_entry(get_catalog_key(*relation), Source::kCache);
  if (current && current->oid == relation->oid) co_return false;
  if (!co_await find_entry_by_oid(catalog, relation->oid)) co_return false;
  throw SqlError(SqlState::kStalePlan, R"(sequence "{}" has been renamed)", relation->name);
}

// Also takes ACCESS SHARE, and returns the definition under that lock.
Task<Sequence> open_sequence(SessionContext& session, const ast::TableName& name) {
  while (true) {
    const SessionCatalog::Stamp stamp = session.catalog.get_stamp();
    Sequence sequence = co_await resolve_sequence(session, name, Source::kCatalog);
    if (co_await lock_sequence(session, sequence.relation, stamp)) co_return sequence;
  }
}

bool is_lookup_expired(const SessionContext& session, TimePoint lookup_time) {
  return session.get_time() - lookup_time > kMaxSequenceLookupAge;
}

// `numbers` are the plan's parameters after the sequence's id.
Task<Row> run_state_plan(SessionContext& session, std::shared_ptr<const StatementPlan> plan,
                         RelationId id, std::vector<int64_t> numbers) {
  if (auto& new_ids = session.sequence_values.new_ids; new_ids.contains(id)) new_ids[id] = true;
  Row parameters{Value::from_integer(static_cast<int64_t>(id))};
  for (const int64_t number : numbers) parameters.push_back(Value::from_integer(number));
  co_return (
      co_await session.transaction.run_plan_separately(std::move(plan), std::move(parameters)))
      .value_or(Row());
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
  if (now - range.burst_start_time > kBurstInterval) {
    // A loop that has used its ranges without a pause stays near their size.
    range.reservation_size = now - range.burst_start_time > 2 * kBurstInterval
                                 ? 1
                                 : std::max<int64_t>(1, range.reservation_size / 2);
    range.burst_start_time = now;
    range.reservation_count = 0;
  }
  if (++range.reservation_count > kMaxSingleReservationCount) {
    range.reservation_size = std::min(2 * range.reservation_size, kMaxReservationSize);
  }
  const absl::int128 limit =
      count_values_from(definition, get_cycle_start(definition)) / kMinReservationCount;
  return std::max(std::min(definition.cache_size, kMaxReservationSize),
                  static_cast<int64_t>(std::min<absl::int128>(range.reservation_size, limit)));
}

// `state` is a row of the state table, or empty.
SequencePosition compute_position(const Sequence& sequence, const Row& state) {
  const SequenceDefinition& definition = *sequence.definition;
  if (state.empty()) return {definition.start_value, false};
  const int64_t base = state[1].get_integer();
  absl::int128 count = state[2].get_integer();
  if (!definition.is_cyclic) count = std::min(count, count_values_from(definition, base));
  return {count == 0 ? base : compute_value(sequence, base, count - 1), count > 0};
}

// Returns the position for a dump, which must not precede a value that its rows have. A later
// setval, ALTER SEQUENCE or DROP SEQUENCE is therefore ignored. Returns nothing unless `name` is a
// sequence at the transaction's snapshot.
Task<std::optional<SequencePosition>> read_dumped_position(SessionContext& session,
                                                           const ast::TableName& name) {
  const auto catalog = co_await session.system_catalog.load_relation_reader();
  const RelationObject* object = catalog->find_relation(name.schema, name.name);
  if (object == nullptr || object->kind != RelationObject::Kind::kSequence) co_return std::nullopt;
  const Sequence sequence{std::make_shared<RelationDescriptor>(*object->descriptor),
                          &get_sequence(*object->descriptor)};
  const DescriptorPtr current = co_await session.catalog.find_relation(name, Source::kCatalog);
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
  std::vector<int64_t> numbers{sequence.definition->start_value, size};
  const Row state =
      co_await run_state_plan(session, session.loop.catalog_plans.reserve_sequence_values,
                              sequence.relation->id, std::move(numbers));
  if (is_lookup_expired(session, range.verification_time)) {
    range.verified_generation = 0;
    co_return false;
  }
  if (state[0].get_integer() < 0) co_return false;
  range.reset_count = state[0].get_integer();
  range.base = state[1].get_integer();
  range.end_index = state[2].get_integer();
  range.next_index = range.end_index - size;
  co_return true;
}

// Discards the range after a setval. Has no effect if `name` now means another sequence.
Task<> verify_range(SessionContext& session, const ast::TableName& name, RelationId id,
                    SequenceRange& range) {
  const uint64_t generation = session.loop.descriptor_cache.get_generation();
  const TimePoint start_time = session.get_time();
  if ((co_await resolve_sequence(session, name, Source::kCatalog)).relation->id != id) co_return;
  if (range.next_index < range.end_index) {
    const Row state =
        co_await run_state_plan(session, session.loop.catalog_plans.select_sequence_state, id, {});
    if (state.empty() || state[0].get_integer() != range.reset_count)
      range.next_index = range.end_index;
  }
  range.verified_generation = generation;
  range.verification_time = start_time;
}

std::shared_ptr<SequenceRange> open_range(SequenceRanges& ranges, RelationId id) {
  if (ranges.size() > kMaxRangeCount) ranges.clear();
  std::shared_ptr<SequenceRange>& range = ranges[id];
  if (!range) range = std::make_shared<SequenceRange>();
  return range;
}

// Takes the next value of `values.resolved_name` from its range.
int64_t take_value(SessionSequenceValues& values) {
  const DescriptorPtr& relation = values.resolved_name.sequence;
  SequenceRange& range = *values.resolved_name.range;
  const int64_t value =
      compute_value({relation, &get_sequence(*relation)}, range.base, range.next_index++);
  values.last_oid = relation->oid;
  ++values.nextval_count;
  return values.current_values[relation->oid] = value;
}

}  // namespace

std::optional<int64_t> try_advance_sequence(SessionContext& session, std::string_view text,
                                            SequenceChecks checks) {
  const SessionSequenceValues::ResolvedName& resolved = session.sequence_values.resolved_name;
  if (!resolved.range || resolved.text != text || checks > resolved.passed_checks ||
      resolved.catalog_stamp != session.catalog.get_stamp() ||
      resolved.range->next_index == resolved.range->end_index ||
      resolved.range->verification_time < session.get_time() - kVerificationInterval ||
      !session.access_share_locks.try_lock_tables({&resolved.sequence, 1})) {
    return std::nullopt;
  }
  check_writable(session, *resolved.sequence, "nextval()");
  return take_value(session.sequence_values);
}

Task<int64_t> advance_sequence(SessionContext& session, std::string_view text,
                               SequenceChecks checks) {
  const ast::TableName name = parse_table_name(text);
  const auto stamp = session.catalog.get_stamp();
  // Later invalidations are concurrent with this call, so it need not observe them.
  const uint64_t generation = session.loop.descriptor_cache.get_generation();
  const TimePoint oldest_verification_time = std::max(
      session.get_time() - kVerificationInterval, session.access_share_locks.get_min_read_time());
  if (checks == SequenceChecks::kSequenceAndSchema && !name.schema.empty())
    co_await session.access.require_schema_privilege(name.schema, kUsagePrivilege);
  while (true) {
    const Sequence sequence = co_await resolve_sequence(session, name, Source::kCache);
    check_writable(session, *sequence.relation, "nextval()");
    if (!co_await lock_sequence(session, sequence.relation, stamp))
      co_return co_await advance_sequence(session, text, checks);
    if (checks != SequenceChecks::kNone)
      co_await session.access.require_privilege(sequence.relation,
                                                kUsagePrivilege | kUpdatePrivilege);
    const RelationId id = sequence.relation->id;
    const std::shared_ptr<SequenceRange> range = open_range(session.loop.sequence_ranges, id);
    const bool is_verified = range->verified_generation >= generation &&
                             range->verification_time >= oldest_verification_time;
    if (!is_verified || range->next_index == range->end_index) {
      if (range->is_busy) {
        co_await session.transaction.wait_on_queue(range->released);
        continue;
      }
      range->is_busy = true;
      const absl::Cleanup release_range = [&] {
        range->is_busy = false;
        range->released.notify_all();
      };
      if (!is_verified) {
        co_await verify_range(session, name, id, *range);
        continue;
      }
      if (!co_await reserve_values(session, sequence, *range)) {
        session.loop.descriptor_cache.invalidate_descriptor(sequence.relation);
        continue;
      }
    }
    SessionSequenceValues& values = session.sequence_values;
    values.resolved_name = {std::string(text), stamp, sequence.relation, range, checks};
    const int64_t value = take_value(values);
    values.last_name = sequence.relation->get_qualified_name();
    co_return value;
  }
}

Task<int64_t> get_current_sequence_value(SessionContext& session, ast::TableName name) {
  const Sequence sequence = co_await resolve_sequence(session, name, Source::kCache);
  co_await session.access.require_privilege(sequence.relation, kReadPrivileges);
  const auto& values = session.sequence_values.current_values;
  const auto value = values.find(sequence.relation->oid);
  if (value == values.end()) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(currval of sequence "{}" is not yet defined in this session)", name.name);
  }
  co_return value->second;
}

Task<int64_t> get_last_sequence_value(SessionContext& session) {
  const SessionSequenceValues& values = session.sequence_values;
  if (values.last_oid != 0) {
    const ast::TableName name = make_table_name(values.last_name);
    DescriptorPtr relation = co_await session.catalog.find_relation(name);
    if (!relation || relation->oid != values.last_oid) {
      // It has been renamed or dropped.
      relation = co_await find_entry_by_oid(session.catalog, values.last_oid);
    }
    if (relation) {
      co_await session.access.require_privilege(relation, kReadPrivileges);
      co_return values.current_values.at(values.last_oid);
    }
  }
  throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                 "lastval is not yet defined in this session");
}

Task<SequencePosition> read_sequence_position(SessionContext& session, ast::TableName name) {
  if (session.system_catalog.is_dump_transaction()) {
    if (const auto position = co_await read_dumped_position(session, name)) co_return *position;
  }
  const TimePoint lookup_time = session.get_time();
  const Sequence sequence = co_await resolve_sequence(session, name, Source::kCatalog);
  co_await session.access.require_privilege(sequence.relation, kReadPrivileges);
  const Row state = co_await run_state_plan(
      session, session.loop.catalog_plans.select_sequence_state, sequence.relation->id, {});
  if (is_lookup_expired(session, lookup_time))
    co_return co_await read_sequence_position(session, std::move(name));
  co_return compute_position(sequence, state);
}

Task<bool> store_sequence_position(SessionContext& session, RelationId id,
                                   SequencePosition position) {
  std::vector<int64_t> numbers{position.last_value, position.is_called ? 1 : 0};
  const Row state = co_await run_state_plan(session, session.loop.catalog_plans.reset_sequence, id,
                                            std::move(numbers));
  co_return state.at(0).get_integer() >= 0;
}

Task<SequencePosition> retire_sequence_state(SessionContext& session,
                                             const RelationDescriptor& relation) {
  const Sequence sequence{std::make_shared<RelationDescriptor>(relation), &get_sequence(relation)};
  Row parameters{Value::from_integer(static_cast<int64_t>(relation.id)),
                 Value::from_integer(sequence.definition->start_value)};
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

Task<> set_sequence_value(SessionContext& session, ast::TableName name, int64_t value,
                          bool is_called) {
  const TimePoint lookup_time = session.get_time();
  const Sequence sequence = co_await open_sequence(session, name);
  co_await session.access.require_privilege(sequence.relation, kUpdatePrivilege);
  check_writable(session, *sequence.relation, "setval()");
  const SequenceDefinition& definition = *sequence.definition;
  if (value < definition.min_value || value > definition.max_value) {
    throw SqlError(SqlState::kNumericValueOutOfRange,
                   R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))", value,
                   name.name, definition.min_value, definition.max_value);
  }
  LoopContext& loop = session.loop;
  co_await session.transaction.get_distributed_transaction().verify_advisory_locks();
  if (!co_await store_sequence_position(session, sequence.relation->id, {value, is_called}) ||
      is_lookup_expired(session, lookup_time)) {
    co_return co_await set_sequence_value(session, std::move(name), value, is_called);
  }
  if (is_called) session.sequence_values.current_values[sequence.relation->oid] = value;
  std::vector<CatalogKey> keys{get_catalog_key(*sequence.relation)};
  loop.descriptor_cache.invalidate_key(keys.front());
  co_await broadcast_invalidation(loop.rpc_node, loop.cluster_view, std::move(keys));
}

}  // namespace tessera
