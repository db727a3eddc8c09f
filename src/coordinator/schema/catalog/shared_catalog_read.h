#pragma once

#include <memory>

#include "coordinator/state/session_transaction.h"

namespace tessera {

// Lets the sessions of a loop share the catalog reads for one key of the DescriptorCache. After
// DDL, all of them miss the same entry at once.
class SharedCatalogRead {
 public:
  using Entry = DescriptorCache::Entry;

  SharedCatalogRead(LoopContext& loop, CatalogKey key) : loop_(loop), key_(std::move(key)) {}
  SharedCatalogRead(const SharedCatalogRead&) = delete;
  SharedCatalogRead& operator=(const SharedCatalogRead&) = delete;
  ~SharedCatalogRead();

  // Waits for the reads of other sessions. Returns the result of one that has started after this
  // call, or else that of `find_usable_entry`, which can be null. If it returns nothing, the caller
  // must read the catalog, and other sessions wait for its set_result or its destructor.
  Task<std::optional<Entry>> wait_for_result(SessionTransaction& transaction,
                                             absl::FunctionRef<const Entry*()> find_usable_entry);
  void set_result(const Entry& entry) {
    if (own_read_) own_read_->result = entry;
  }

 private:
  LoopContext& loop_;
  const CatalogKey key_;
  // Null unless this object's read is the one in CatalogState::running_reads.
  std::shared_ptr<RunningCatalogRead> own_read_;
};

}  // namespace tessera
