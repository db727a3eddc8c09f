#pragma once

#include "transaction/participant/access/request_context.h"

namespace tessera {

// Lets a request follow a committing transaction in a row lock.
//
// An UPDATE starts from the predecessor's provisional version, and its transaction then commits
// only after the predecessor. Its client must not notice that:
// 1. A response that depends on a provisional value waits for the predecessor's outcome.
// 2. The transaction's later statements see all writes of the predecessor, on every shard.
class ProvisionalReader {
 public:
  explicit ProvisionalReader(RequestContext& context) : context_(context) {}

  void accept_provisional_versions(const ProvisionalUpdate& update);
  // Waits until the request's predecessors are undecided or have ended on the shard.
  Task<> wait_for_preparations(const RequestTarget& target);
  // For ranges with undecided writes: takes the snapshot without waiting for them and returns true,
  // if they cannot change which row the statement locks.
  Task<bool> take_snapshot_before_updates(const RequestTarget& target, RelationId relation_id,
                                          std::span<const KeyRange> ranges);
  // The transaction holds a lock of `row` that conflicts with writers.
  Task<> wait_for_provisional_versions(const RequestTarget& target, const RowEntry& row);
  // The same for a request that accepts provisional versions. It waits only until its client may
  // learn that their writers have released the lock.
  Task<> wait_for_visible_versions(const RequestTarget& target, const RowEntry& row);
  // Like read_newest_version for a row with a provisional version, whose writer becomes a
  // predecessor.
  Task<RowVersion> read_provisional_version(const RequestTarget& target, RelationId relation_id,
                                            std::string_view key, const RowEntry& row);
  Task<> confirm_provisional_versions();
  // Call it before sending a batch. Waits for the predecessors whose values the batch depends on,
  // and adds the others to `response`.
  Task<> prepare_response(proto::ExecuteResponse& response);
  [[nodiscard]] bool accepts_versions(RowLockMode mode) const {
    return provisional_update_ != nullptr && mode == kNoKeyUpdateLock;
  }
  [[nodiscard]] bool has_provisional_reads() const { return has_provisional_reads_; }
  // Requires accepts_versions. A request that commits responds after its predecessors' outcomes.
  [[nodiscard]] bool requires_receipts() const {
    return provisional_update_->requires_receipts && !context_.request.run_program().commits();
  }
  // See ExecuteResponse for these two.
  [[nodiscard]] bool accepts_receipts() const { return accepts_receipts_; }
  [[nodiscard]] bool requests_receipts() const { return requests_receipts_; }
  // Whether a cursor can have missed versions at or below the snapshot.
  [[nodiscard]] bool scans_outdated_versions() const { return scans_outdated_versions_; }

 private:
  RequestContext& context_;
  // Null unless the program accepts provisional versions.
  const ProvisionalUpdate* provisional_update_ = nullptr;
  bool scans_outdated_versions_ = false;
  bool has_provisional_reads_ = false;
  bool accepts_receipts_ = false;
  bool requests_receipts_ = false;
  bool reveals_provisional_values_ = false;
};

}  // namespace tessera
