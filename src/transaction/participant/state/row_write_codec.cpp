#include "transaction/participant/state/row_write_codec.h"

namespace tessera {

void encode_write(const RowEntry::Write& write, proto::UncommittedWrite& saved) {
  saved.set_command_id(write.command_id);
  saved.set_kind(static_cast<uint32_t>(write.kind));
  saved.set_has_update_lock(write.has_update_lock);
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
                        .kind = static_cast<VersionKind>(saved.kind()),
                        .has_update_lock = saved.has_update_lock(),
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

void encode_version(const RowEntry::Write& write, const RowEntry::Successor* successor,
                    proto::RowWrite& row) {
  if (write.value) row.set_value(*write.value);
  row.set_kind(static_cast<uint32_t>(write.kind));
  row.set_has_update_lock(write.has_update_lock);
  if (successor != nullptr && successor->key) row.set_successor_key(*successor->key);
  if (write.predecessor_key) row.set_predecessor_key(*write.predecessor_key);
}

VersionHeader get_version_header(const proto::RowWrite& row) {
  VersionHeader header{static_cast<VersionKind>(row.kind()), row.has_update_lock()};
  if (row.has_successor_key()) header.successor_key = row.successor_key();
  if (row.has_predecessor_key()) header.predecessor_key = row.predecessor_key();
  return header;
}

}  // namespace tessera
