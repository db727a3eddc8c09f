#include "common/check.h"
#include "common/sql_error.h"
#include "coordinator/logical/replication_command.h"

// Any text is SQL, a replication command or an error.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  try {
    if (const auto command = parse_replication_command(text)) {
      TESSERA_CHECK(command->slot_name.empty() ==
                        (command->kind == ReplicationCommand::Kind::kIdentifySystem),
                    "the slot name is \"{}\"", command->slot_name);
    } else {
      parse_identifier_list(text);
    }
  } catch (const SqlError& error) {
    TESSERA_CHECK(error.sqlstate == SqlState::kSyntaxError ||
                      error.sqlstate == SqlState::kFeatureNotSupported,
                  "unexpected error: {}", error.message);
  }
  return 0;
}
