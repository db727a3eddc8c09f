#include "coordinator/state/savepoint_stack.h"

namespace tessera {

void SavepointStack::create_savepoint(std::string name) {
  TransactionSpeculation& speculation = session_.transaction.get_speculation();
  // Only the subtransaction of a routine has no name. No error leaves it open for the client.
  if (!name.empty()) speculation.require_interactive();
  constexpr size_t kCatalogMarkSize = 80;
  const Savepoint* outer = is_empty() ? nullptr : &savepoints_.back();
  size_t byte_count =
      sizeof(Savepoint) + kCatalogMarkSize + (outer == nullptr ? 0 : outer->total_byte_count);
  SessionSettings::Snapshot settings = session_.settings.take_snapshot();
  if (outer != nullptr && outer->settings.current != settings.current)
    byte_count += compute_settings_size(*settings.current);
  if (outer != nullptr && outer->settings.pending != settings.pending &&
      settings.pending != settings.current) {
    byte_count += compute_settings_size(*settings.pending);
  }
  charge_.grow_to(byte_count);
  savepoints_.push_back(
      {.name = std::move(name),
       .id = session_.transaction.get_distributed_transaction().get_savepoint_id(),
       .portal_number = portals_.allocate_savepoint_number(),
       .settings = std::move(settings),
       .catalog_mark = session_.catalog.create_mark(),
       .deferred_events = session_.deferred_events.create_mark(),
       .notification_command_count = session_.notifications.get_command_count(),
       .access_share_lock_count = session_.access_share_locks.get_lock_count(),
       .has_speculation_window = speculation.has_window(),
       .total_byte_count = byte_count});
  truncate_stack(savepoints_.size());
}

void SavepointStack::release_savepoint(std::string_view name) {
  const size_t index = find_savepoint(name);
  session_.settings.restore_modes(savepoints_[index].settings);
  session_.deferred_events.release_mark(savepoints_[index].deferred_events);
  truncate_stack(index);
}

Task<> SavepointStack::roll_back_to_savepoint(std::string_view name) {
  truncate_stack(find_savepoint(name) + 1);
  DistributedTransaction& transaction = session_.transaction.get_distributed_transaction();
  try {
    // An error has started a rollback already, possibly to a later savepoint.
    co_await transaction.finish_rollback();
    session_.transaction.get_speculation().record_handled_error(
        savepoints_.back().has_speculation_window);
    start_rollback();
    co_await transaction.finish_rollback();
  } catch (const SqlError&) {
    remove_all_savepoints();
    throw;
  }
  co_await transaction.wait_for_releases();
}

void SavepointStack::start_rollback() {
  const Savepoint& savepoint = savepoints_.back();
  portals_.remove_portals_since(savepoint.portal_number);
  session_.cursors.remove_cursors_since(savepoint.portal_number);
  session_.settings.restore_snapshot(savepoint.settings);
  session_.catalog.restore_changes(*savepoint.catalog_mark);
  session_.deferred_events.restore_mark(savepoint.deferred_events);
  session_.notifications.undo_commands(savepoint.notification_command_count);
  session_.transaction.get_distributed_transaction().start_rollback(savepoint.id);
  session_.access_share_locks.release_locks(savepoint.access_share_lock_count);
  session_.advisory_locks.release_portal_locks(savepoint.portal_number);
}

void SavepointStack::restore_outermost_modes() {
  if (!is_empty()) session_.settings.restore_modes(savepoints_.front().settings);
}

void SavepointStack::remove_all_savepoints() {
  if (!is_empty()) truncate_stack(0);
}

size_t SavepointStack::find_savepoint(std::string_view name) const {
  for (size_t count = savepoints_.size(); count > 0; --count) {
    if (savepoints_[count - 1].name == name) return count - 1;
  }
  throw SqlError(SqlState::kInvalidSavepointSpecification, R"(savepoint "{}" does not exist)",
                 name);
}

void SavepointStack::truncate_stack(size_t savepoint_count) {
  savepoints_.resize(savepoint_count);
  charge_.shrink_to(is_empty() ? 0 : savepoints_.back().total_byte_count);
  session_.transaction.set_savepoint(
      is_empty() ? 0 : savepoints_.back().id,
      is_empty() ? 0 : static_cast<uint32_t>(savepoints_.back().portal_number));
  session_.settings.set_has_savepoint(!is_empty());
}

}  // namespace tessera
