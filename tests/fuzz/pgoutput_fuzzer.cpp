#include "common/check.h"
#include "coordinator/subscriptions/pgoutput_reader.h"

// The input is a sequence of messages, each after one byte with its size. Every row of a change has
// the columns of its relation.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  MessageReader input({reinterpret_cast<const char*>(data), size});
  PgoutputReader reader;
  try {
    while (true) {
      const auto change = reader.read_message(input.read_bytes(input.read_integer<uint8_t>()));
      if (!change) continue;
      for (const auto* row : {&change->old_row, &change->new_row}) {
        TESSERA_CHECK(row->empty() || row->size() == change->relations.at(0)->column_names.size(),
                      "a row has {} values", row->size());
      }
    }
  } catch (const SqlError& error) {
    TESSERA_CHECK(error.sqlstate == SqlState::kProtocolViolation ||
                      error.sqlstate == SqlState::kCharacterNotInRepertoire,
                  "unexpected error: {}", error.message);
  }
  return 0;
}
