#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "common/ids.h"

// A pending version is an insertion that a large transaction has stored in its table before its
// commit. Its key had no row, so while it is hidden it reads as a tombstone. The commit only
// changes its PendingWriter. See "Spills" in transaction/README.md.
namespace tessera {

struct PendingWriter {
  // The versions read as if they had this timestamp. If it is 0, they are hidden.
  Timestamp commit_timestamp = 0;
  // The versions for whose PendingTag::level it is true stay hidden. Null before the commit.
  std::function<bool(uint32_t)> is_level_undone{};
  // No snapshot from this timestamp on depends on the writer.
  Timestamp expiry_timestamp = kMaxTimestamp;
};

// By PendingTag::writer_id. A version whose writer is missing is an ordinary one.
using PendingWriters = absl::flat_hash_map<uint64_t, PendingWriter>;

}  // namespace tessera
