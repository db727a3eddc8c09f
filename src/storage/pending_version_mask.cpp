#include "storage/pending_version_mask.h"

namespace tessera {
namespace {

// Returns the stored value that the read sees, and replaces `timestamp` if that is a commit.
std::string_view mask_value(const PendingWriters& writers, Timestamp snapshot,
                            std::string_view stored_value, Timestamp& timestamp) {
  static const std::string kHiddenValue =
      encode_version_header({.kind = VersionKind::kInsertion}, /*is_tombstone=*/true);
  if (!has_pending_tag(stored_value) || is_tombstone(stored_value)) return stored_value;
  const PendingTag tag = decode_version(stored_value).header.pending_tag;
  const auto found = writers.find(tag.writer_id);
  if (found == writers.end()) return stored_value;
  const PendingWriter& writer = found->second;
  if (writer.commit_timestamp == 0 || writer.commit_timestamp > snapshot ||
      writer.is_level_undone(tag.level)) {
    return kHiddenValue;
  }
  timestamp = writer.commit_timestamp;
  return stored_value;
}

}  // namespace

void mask_pending_version(const PendingWriters& writers, Timestamp snapshot,
                          StoredVersion& version) {
  const std::string_view value =
      mask_value(writers, snapshot, version.stored_value, version.commit_timestamp);
  if (value.data() != version.stored_value.data()) version.stored_value = value;
}

void mask_pending_versions(const PendingWriters& writers, Timestamp snapshot, ScanResult& result) {
  if (writers.empty()) return;
  RowBuffer entries;
  for (size_t index = 0; index < result.entries.get_row_count(); ++index) {
    entries.append_row(
        result.entries.get_key(index),
        mask_value(writers, snapshot, result.entries.get_value(index), result.timestamps[index]));
  }
  result.entries = std::move(entries);
}

}  // namespace tessera
