#include "coordinator/logical/slot_store.h"

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "storage/change_index.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr size_t kMaxSlotCount = 256;

struct SlotPlans {
  static std::shared_ptr<const StatementPlan> plan_text(std::string_view text) {
    using enum TypeId;
    RelationDescriptor table = make_catalog_table(kSlotRelationId, "slots", 1,
                                                  {{"name", kText},
                                                   {"id", kInt8},
                                                   {"owner_id", kInt8},
                                                   {"database_oid", kInt8},
                                                   {"confirmed_lsn", kInt8},
                                                   {"abandonment_version", kInt8},
                                                   {"max_lag", kInt8},
                                                   {"invalidation_reason", kText},
                                                   {"legacy_lsn_limit", kInt8},
                                                   {"is_temporary", kBool}});
    // The rows of release 0.4 lack the last two columns, and those of 0.5 to 0.8 the last one.
    for (ColumnDescriptor& column : std::span(table.columns).last(2)) column.is_not_null = false;
    return plan_internal_statement(text, {table});
  }

  std::shared_ptr<const StatementPlan> select_slots = plan_text("SELECT * FROM slots");
  std::shared_ptr<const StatementPlan> insert_slot = plan_text(
      "INSERT INTO slots VALUES ($1, $2, $3, $4, $5, $6, $7, '', 0, $8) ON CONFLICT DO NOTHING "
      "RETURNING id");
  std::shared_ptr<const StatementPlan> update_slot = plan_text(
      "UPDATE slots SET owner_id = $4, confirmed_lsn = greatest(confirmed_lsn, $5) "
      "WHERE name = $1 AND id = $2 AND owner_id = $3 AND invalidation_reason = '' RETURNING id");
  std::shared_ptr<const StatementPlan> delete_slot =
      plan_text("DELETE FROM slots WHERE name = $1 AND id = $2 AND owner_id = $3 RETURNING id");
  std::shared_ptr<const StatementPlan> invalidate_slot = plan_text(
      "UPDATE slots SET invalidation_reason = $3, owner_id = CASE WHEN is_temporary THEN owner_id "
      "ELSE 0 END WHERE name = $1 AND id = $2");
  std::shared_ptr<const StatementPlan> set_legacy_lsn_limit =
      plan_text("UPDATE slots SET legacy_lsn_limit = $1 WHERE legacy_lsn_limit IS NULL");
};

const SlotPlans& get_slot_plans() {
  thread_local const SlotPlans kPlans;
  return kPlans;
}

template <typename... Numbers>
Row make_slot_parameters(const ReplicationSlot& slot, Numbers... numbers) {
  return {Value::from_string(slot.name), Value::from_integer(static_cast<int64_t>(slot.id)),
          Value::from_integer(static_cast<int64_t>(numbers))...};
}

Task<std::vector<ReplicationSlot>> select_slots(SessionContext& session) {
  std::vector<ReplicationSlot> slots;
  const auto execution = session.transaction.start_plan(get_slot_plans().select_slots, {});
  for (const Row& row : co_await read_all_rows(*execution)) {
    slots.push_back({.name = std::string(row[0].get_string()),
                     .id = static_cast<uint64_t>(row[1].get_integer()),
                     .database_oid = static_cast<uint32_t>(row[3].get_integer()),
                     .confirmed_lsn = static_cast<Lsn>(row[4].get_integer()),
                     .owner_id = static_cast<int32_t>(row[2].get_integer()),
                     .abandonment_version = static_cast<uint64_t>(row[5].get_integer()),
                     .max_lag = Duration(row[6].get_integer()),
                     .invalidation_reason = std::string(row[7].get_string()),
                     .legacy_lsn_limit = row[8].is_null()
                                             ? std::nullopt
                                             : std::optional<Timestamp>(row[8].get_integer()),
                     .is_temporary = row[9].is_true()});
  }
  co_return slots;
}

// Returns the version that the change index must have.
Task<uint64_t> compute_index_version(SessionContext& session) {
  const std::vector<ReplicationSlot> slots = co_await select_slots(session);
  if (slots.size() > kMaxSlotCount) {
    throw SqlError(SqlState{encode_sqlstate("53400")}, "all {} replication slots are in use",
                   kMaxSlotCount);
  }
  co_return std::ranges::any_of(slots, &ReplicationSlot::is_valid) ? 1 : 0;
}

Task<> run_slot_plan(SessionContext& session, std::shared_ptr<const StatementPlan> plan,
                     Row parameters, bool& has_row) {
  has_row = (co_await session.transaction.run_plan(plan, parameters)).has_value();
}

// Also creates or drops the change index, if the plan changes whether a valid slot exists.
Task<> run_slot_set_plan(SessionContext& session, std::shared_ptr<const StatementPlan> plan,
                         Row parameters, bool& has_row) {
  co_await session.catalog.initialize_catalog();
  co_await session.transaction.run_plan(session.loop.catalog_plans.lock_setup_record);
  const uint64_t old_version = co_await compute_index_version(session);
  co_await run_slot_plan(session, plan, std::move(parameters), has_row);
  const uint64_t new_version = co_await compute_index_version(session);
  const std::vector<ShardId> shard_ids = list_all_shards(session.loop.cluster_view);
  // An abandonment can have lost an earlier change on some shards. Only a new slot needs the index.
  if (session.loop.cluster_view.get_map().abandonment_version != 0 &&
      (new_version != old_version || plan == get_slot_plans().insert_slot)) {
    co_await force_relation_version(session, {kChangeIndexId, new_version}, shard_ids);
    co_return;
  }
  if (new_version == old_version) co_return;
  session.transaction.begin_statement();
  co_await session.transaction.get_distributed_transaction().change_relation(
      {kChangeIndexId, old_version, new_version}, shard_ids);
}

Task<> load_slots(SessionContext& session, std::vector<ReplicationSlot>& slots) {
  slots = co_await select_slots(session);
}

// Runs a plan that can change the set of valid slots, and returns whether it has returned a row.
Task<bool> change_slot_set(LoopContext& loop, std::shared_ptr<const StatementPlan> plan,
                           Row parameters) {
  bool has_row = false;
  co_await run_in_new_session(loop, [&](SessionContext& session) {
    return run_slot_set_plan(session, plan, parameters, has_row);
  });
  co_return has_row;
}

}  // namespace

Task<std::vector<ReplicationSlot>> list_slots(LoopContext& loop) {
  std::vector<ReplicationSlot> slots;
  co_await run_in_new_session(loop,
                              [&](SessionContext& session) { return load_slots(session, slots); });
  co_return slots;
}

Task<ReplicationSlot> fetch_slot(LoopContext& loop, std::string name) {
  for (ReplicationSlot& slot : co_await prune_slots(loop)) {
    if (slot.name == name) co_return std::move(slot);
  }
  throw SqlError(SqlState::kUndefinedObject, R"(replication slot "{}" does not exist)", name);
}

Task<> insert_slot(LoopContext& loop, ReplicationSlot slot) {
  Row parameters = make_slot_parameters(slot, slot.owner_id, slot.database_oid, slot.confirmed_lsn,
                                        slot.abandonment_version, slot.max_lag.count());
  parameters.push_back(Value::from_bool(slot.is_temporary));
  if (!co_await change_slot_set(loop, get_slot_plans().insert_slot, std::move(parameters)))
    throw SqlError(SqlState::kDuplicateObject, R"(replication slot "{}" already exists)",
                   slot.name);
}

Task<bool> update_slot(LoopContext& loop, ReplicationSlot slot, int32_t new_owner_id) {
  bool has_row = false;
  co_await run_in_new_session(loop, [&](SessionContext& session) {
    return run_slot_plan(
        session, get_slot_plans().update_slot,
        make_slot_parameters(slot, slot.owner_id, new_owner_id, slot.confirmed_lsn), has_row);
  });
  co_return has_row;
}

Task<bool> delete_slot(LoopContext& loop, ReplicationSlot slot) {
  co_return co_await change_slot_set(loop, get_slot_plans().delete_slot,
                                     make_slot_parameters(slot, slot.owner_id));
}

Task<> invalidate_slot(LoopContext& loop, ReplicationSlot slot, std::string reason) {
  Row parameters = make_slot_parameters(slot);
  parameters.push_back(Value::from_string(reason));
  co_await change_slot_set(loop, get_slot_plans().invalidate_slot, std::move(parameters));
}

Task<> set_legacy_lsn_limit(LoopContext& loop, Timestamp limit) {
  bool has_row = false;
  co_await run_in_new_session(loop, [&](SessionContext& session) {
    return run_slot_plan(session, get_slot_plans().set_legacy_lsn_limit,
                         {Value::from_integer(static_cast<int64_t>(limit))}, has_row);
  });
}

Task<bool> is_slot_active(LoopContext& loop, const ReplicationSlot& slot) {
  co_return slot.owner_id != 0 && co_await has_session(loop, slot.owner_id);
}

Task<std::vector<ReplicationSlot>> prune_slots(LoopContext& loop) {
  std::vector<ReplicationSlot> slots;
  for (ReplicationSlot& slot : co_await list_slots(loop)) {
    if (slot.is_temporary && co_await has_session_ended(loop, slot.owner_id)) {
      co_await delete_slot(loop, slot);
    } else {
      slots.push_back(std::move(slot));
    }
  }
  co_return slots;
}

std::string find_invalidation_reason(const ReplicationSlot& slot, const ClusterMap& map) {
  if (slot.is_valid() && slot.abandonment_version < map.abandonment_version)
    return "a worker was abandoned, so commits that it has sent can be lost";
  return slot.invalidation_reason;
}

}  // namespace tessera
