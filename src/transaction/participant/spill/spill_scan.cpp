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

// The inverse of RowEviction::try_encode_pending_row.
Task<SpillScan> scan_pending_rows(ShardParticipant& primary, SpillId id, RelationId relation_id,
                                  const KeyRange& range, size_t max_row_count) {
  const PendingVersions versions =
      co_await primary.read_pending_versions(relation_id, range, id, kMaxTimestamp, max_row_count);
  SpillScan scan{.end_key = versions.resume_key.value_or(range.end)};
  for (size_t index = 0; index < versions.entries.get_row_count(); ++index) {
    const auto [header, payload] = decode_version(versions.entries.get_value(index));
    proto::SpilledRow& row = scan.rows.emplace_back();
    row.set_key(std::string(versions.entries.get_key(index)));
    row.set_prior_deletion(static_cast<uint32_t>(RowEntry::Deletion::kBeforeSnapshot));
    proto::SpilledRow::Grant& grant = *row.add_grants();
    grant.set_level(header.pending_tag.level);
    grant.set_lock_modes(get_mode_bit(kNoKeyUpdateLock));
    proto::UncommittedWrite& write = *row.add_writes();
    write.set_level(header.pending_tag.level);
    write.set_command_id(header.pending_tag.command_id);
    write.set_kind(static_cast<uint32_t>(header.kind));
    write.set_value(std::string(payload.value_or("")));
  }
  co_return scan;
}

}  // namespace tessera
