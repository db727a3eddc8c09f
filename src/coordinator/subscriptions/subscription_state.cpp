#include "coordinator/subscriptions/subscription_state.h"

#include "coordinator/backup/backup_records.h"
#include "coordinator/commands/ddl/background_transaction.h"

namespace tessera {
namespace {

std::string make_state_record_name(uint32_t oid) { return fmt::format("subscription {}", oid); }

Task<> load_state_record(SessionContext& session, uint32_t oid,
                         std::optional<std::string>& record) {
  record = co_await read_backup_record(session, make_state_record_name(oid));
}

}  // namespace

Task<proto::SubscriptionState> fetch_subscription_state(LoopContext& loop, uint32_t oid) {
  std::optional<std::string> record;
  co_await run_in_new_session(
      loop, [&](SessionContext& session) { return load_state_record(session, oid, record); });
  co_return parse_backup_message<proto::SubscriptionState>(record.value_or(""));
}

Task<proto::SubscriptionState> lock_subscription_state(SessionContext& session, uint32_t oid) {
  const std::optional<std::string> record =
      co_await lock_backup_record(session, make_state_record_name(oid));
  co_return parse_backup_message<proto::SubscriptionState>(record.value_or(""));
}

Task<> write_subscription_state(SessionContext& session, uint32_t oid,
                                const proto::SubscriptionState& state) {
  return update_backup_record(session, make_state_record_name(oid), state.SerializeAsString());
}

Task<> create_subscription_state(SessionContext& session, uint32_t oid) {
  co_await insert_backup_record(session, make_state_record_name(oid), "");
}

Task<> delete_subscription_state(SessionContext& session, uint32_t oid) {
  return delete_backup_record(session, make_state_record_name(oid));
}

bool is_coordinator_alive(const ClusterView& view, NodeId id) {
  const auto& nodes = view.get_map().nodes;
  const auto node = nodes.find(id);
  return node != nodes.end() && node->second.is_alive;
}

}  // namespace tessera
