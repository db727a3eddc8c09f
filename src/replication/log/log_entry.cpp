#include "replication/log/log_entry.h"

#include <utility>

#include "common/check.h"

namespace tessera {

LogEntry make_log_entry(proto::LogEntry message) {
  const Epoch epoch = message.epoch();
  if (message.members().empty()) return {epoch, std::move(*message.mutable_payload())};
  message.clear_epoch();
  return {epoch, message.SerializeAsString(), /*is_membership=*/true};
}

proto::LogEntry make_entry_message(const LogEntry& entry) {
  proto::LogEntry message;
  if (entry.is_membership) {
    TESSERA_CHECK(message.ParseFromString(entry.content), "malformed membership entry of epoch {}",
                  entry.epoch);
  } else {
    message.set_payload(entry.content);
  }
  message.set_epoch(entry.epoch);
  return message;
}

}  // namespace tessera
