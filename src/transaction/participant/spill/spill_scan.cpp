#include "transaction/participant/spill/spill_scan.h"

namespace tessera {
namespace {

// One scan of the store can return a row of kMaxRowSize from each write buffer, which is more than
// a log entry holds.
constexpr size_t kMaxScanSize = size_t{1} << 20;

}  // namespace

Task<SpillScan> scan_spill(ShardParticipant& primary, SpillId id, RelationId relation_id,
                           const KeyRange& range, size_t max_row_count) {
  KeyRange spill_range{make_spill_key(relation_id, range.start),
                       make_spill_key(relation_id, range.end), range.is_single_key};
  RowBuffer rows;
  std::optional<std::string> remainder;
  do {
    if (remainder) spill_range.start = std::move(*remainder);
    remainder =
        co_await primary.read_stored_rows(id, spill_range, kMaxTimestamp, max_row_count, rows);
  } while (remainder && rows.get_row_count() == 0);

  SpillScan scan;
  scan.rows.reserve(rows.get_row_count());
  size_t index = 0;
  for (size_t byte_count = 0; index < rows.get_row_count() && byte_count < kMaxScanSize; ++index) {
    scan.rows.push_back(decode_spilled_row(rows.get_value(index)));
    byte_count += rows.get_value(index).size();
  }
  const bool is_complete = !remainder && index == rows.get_row_count();
  scan.end_key = is_complete ? range.end : scan.rows.back().key() + '\0';
  co_return scan;
}

}  // namespace tessera
