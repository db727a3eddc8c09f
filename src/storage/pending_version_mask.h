#pragma once

#include "storage/mvcc_store.h"
#include "storage/range_scan.h"

namespace tessera {

// These two turn what is stored into what a read at `snapshot` returns.
void mask_pending_version(const PendingWriters& writers, Timestamp snapshot,
                          StoredVersion& version);
void mask_pending_versions(const PendingWriters& writers, Timestamp snapshot, ScanResult& result);

}  // namespace tessera
