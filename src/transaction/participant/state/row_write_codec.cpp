#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

std::string encode_write_history(std::span<const RowEntry::Write> writes) {
  proto::WriteHistory history;
  for (size_t index = 0; index < writes.size(); ++index) {
    const RowEntry::Write& write = writes[index];
    const bool is_final = index + 1 == writes.size();
    if (!is_final && writes[index + 1].definition_count == write.definition_count) continue;
    proto::UncommittedWrite& saved = *history.add_writes();
    saved.set_definition_count(write.definition_count);
    saved.set_kind(static_cast<uint32_t>(write.kind));
    if (write.value && !is_final) saved.set_value(*write.value);
  }
  return history.SerializeAsString();
}

}  // namespace

void encode_write(const RowEntry::Write& write, proto::UncommittedWrite& saved) {
  saved.set_command_id(write.command_id);
  saved.set_definition_count(write.definition_count);
  saved.set_kind(static_cast<uint32_t>(write.kind));
  saved.set_has_update_lock(write.has_update_lock);
  saved.set_locks_prior_version(write.locks_prior_version);
  if (write.value) saved.set_value(*write.value);
  if (write.snapshot_value) saved.set_snapshot_value(*write.snapshot_value);
  if (write.predecessor_key) saved.set_predecessor_key(*write.predecessor_key);
}

void encode_successor(const RowEntry::Successor& successor, proto::UncommittedSuccessor& saved) {
  saved.set_command_id(successor.command_id);
  if (successor.key) saved.set_key(*successor.key);
}

RowEntry::Write decode_write(const proto::UncommittedWrite& saved) {
  RowEntry::Write write{.command_id = saved.command_id(),
                        .definition_count = saved.definition_count(),
                        .kind = static_cast<VersionKind>(saved.kind()),
                        .has_update_lock = saved.has_update_lock(),
                        .locks_prior_version = saved.locks_prior_version(),
                        .value = std::optional<std::string>(get_written_value(saved))};
  if (saved.has_snapshot_value())
    write.snapshot_value = std::make_unique<std::string>(saved.snapshot_value());
  if (saved.has_predecessor_key())
    write.predecessor_key = std::make_unique<std::string>(saved.predecessor_key());
  return write;
}

RowEntry::Successor decode_successor(const proto::UncommittedSuccessor& saved) {
  return {saved.command_id(), saved.has_key() ? std::optional(saved.key()) : std::nullopt};
}

void encode_locker_state(const RowLockerState& state, proto::RowLockerState& saved) {
  saved.set_request_command_id(state.request_command_id);
  saved.set_request_subtransaction_id(state.request_subtransaction_id);
  saved.set_request_level(state.request_level);
  saved.set_request_mode(static_cast<uint32_t>(state.request_mode));
  saved.set_request_kind(static_cast<uint32_t>(state.request_kind));
  saved.set_lockers(static_cast<uint32_t>(state.lockers));
  saved.set_has_other_locker(state.has_other_locker);
  saved.set_mode(static_cast<uint32_t>(state.mode));
  saved.set_subtransaction_id(state.subtransaction_id);
  saved.set_level(state.level);
}

RowLockerState decode_locker_state(const proto::RowLockerState& saved) {
  return {.request_command_id = saved.request_command_id(),
          .request_subtransaction_id = saved.request_subtransaction_id(),
          .request_level = saved.request_level(),
          .request_mode = static_cast<RowLockMode>(saved.request_mode()),
          .request_kind = static_cast<RowLockerState::RequestKind>(saved.request_kind()),
          .lockers = static_cast<RowLockerState::Lockers>(saved.lockers()),
          .has_other_locker = saved.has_other_locker(),
          .mode = static_cast<RowLockMode>(saved.mode()),
          .subtransaction_id = saved.subtransaction_id(),
          .level = saved.level()};
}

void encode_version(std::span<const RowEntry::Write> writes, const RowEntry::Successor* successor,
                    proto::RowWrite& row) {
  const RowEntry::Write& write = writes.back();
  if (write.definition_count != 0) row.set_write_history(encode_write_history(writes));
  if (write.value) row.set_value(*write.value);
  row.set_kind(static_cast<uint32_t>(write.kind));
  row.set_has_update_lock(write.has_update_lock);
  // `has_update_lock` implies the same conflicts, so FOR UPDATE and UPDATE log only one flag.
  row.set_locks_prior_version(write.locks_prior_version && !write.has_update_lock);
  if (successor != nullptr && successor->key) row.set_successor_key(*successor->key);
  if (write.predecessor_key) row.set_predecessor_key(*write.predecessor_key);
}

VersionHeader get_version_header(const proto::RowWrite& row) {
  VersionHeader header{static_cast<VersionKind>(row.kind()), row.has_update_lock(),
                       row.locks_prior_version()};
  if (row.has_successor_key()) header.successor_key = row.successor_key();
  if (row.has_predecessor_key()) header.predecessor_key = row.predecessor_key();
  header.write_history = row.write_history();
  return header;
}

}  // namespace tessera
