#pragma once

#include <map>
#include <memory>
#include <span>

#include "coordinator/subscriptions/pending_rows.h"

namespace tessera {

// Writes the publisher's changes in the open transaction of a session.
class ChangeApplier {
 public:
  ChangeApplier(ApplyAttempt& attempt, ApplySession& session)
      : attempt_(attempt), session_(session) {}

  // With `keeps_update_order`, it is slower, and an error is always a real conflict.
  Task<> apply_changes(std::span<const SourceChange> changes, bool keeps_update_order);

 private:
  // A table during one call of apply_changes.
  struct OpenTable {
    // Null if the subscription does not have it.
    DescriptorPtr descriptor;
    Lsn copy_lsn = 0;
    // Null until its first change that follows the copy. Earlier ones can have other columns.
    std::shared_ptr<TargetTable> target{};
    std::unique_ptr<PendingRows> pending_rows{};
  };

  // Returns null unless the subscription needs the changes of `source` that commit at `lsn`.
  Task<OpenTable*> open_table(const SourceRelationPtr& source, Lsn lsn);
  Task<OpenTable> resolve_table(const SourceRelationPtr& source);
  Task<> map_columns(OpenTable& table, const SourceRelationPtr& source);
  Task<> apply_row_change(OpenTable& table, const SourceChange& change, bool keeps_update_order);
  Task<> apply_truncation(const SourceChange& change);
  Task<> write_pending_rows();

  ApplyAttempt& attempt_;
  ApplySession& session_;
  // Both are by the source's name.
  std::map<QualifiedName, std::shared_ptr<TargetTable>> targets_;
  std::map<QualifiedName, OpenTable> open_tables_;
};

}  // namespace tessera
