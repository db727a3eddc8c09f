#include <tuple>

#include "changes/row_block.h"
#include "common/check.h"
#include "common/sql_error.h"

// Checks that the rows of any input that is a row block are the same after another encoding.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  tessera::RowBlockWriter writer;
  try {
    for (tessera::RowBlockReader reader(input); const tessera::BlockRow* row = reader.read_row();)
      writer.append_row(*row);
  } catch (const tessera::SqlError&) {
    return 0;
  }
  const auto tie_row = [](const tessera::BlockRow& row) {
    return std::tie(row.relation_id, row.shard_id, row.timestamp, row.key, row.value);
  };
  tessera::RowBlockReader copy(writer.get_block());
  for (tessera::RowBlockReader reader(input); const tessera::BlockRow* row = reader.read_row();)
    TESSERA_CHECK(tie_row(*row) == tie_row(*copy.read_row()), "a row has changed");
  return 0;
}
