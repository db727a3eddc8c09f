#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/logical/lsn.h"

namespace tessera {

struct ReplicationCommand {
  enum class Kind : uint8_t { kIdentifySystem, kCreateSlot, kDropSlot, kStartReplication };

  Kind kind = Kind::kIdentifySystem;
  std::string slot_name{};
  std::string plugin_name{};
  Lsn start_lsn = 0;
  // An option without a value has "true".
  std::map<std::string, std::string> options{};
};

// Returns nothing if `text` is SQL. Throws 42601, or 0A000 for physical replication.
std::optional<ReplicationCommand> parse_replication_command(std::string_view text);
// Splits a list of identifiers at its commas. Throws 42601.
std::vector<std::string> parse_identifier_list(std::string_view text);

}  // namespace tessera
