#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>

#include "coordinator/subscriptions/target_table.h"

namespace tessera {

RowImage make_row_image(const std::vector<SourceValue>& values);

// The net effect of changes on each row of one table. The changes must outlive write_rows.
class PendingRows {
 public:
  explicit PendingRows(TargetTable& table) : table_(table) {}

  // Returns false, and has no effect, if `change` must be applied by itself after the pending rows.
  bool try_add_change(const SourceChange& change);
  // Writes the deletions, the updates and the insertions, in this order, and forgets them.
  Task<> write_rows();

 private:
  // It has no update if it has one of the others.
  struct RowEffect {
    RowImage deletion;
    RowImage update;
    RowImage insertion;

    [[nodiscard]] bool is_deleted() const { return !deletion.empty() && insertion.empty(); }
  };

  RowEffect& get_effect(const std::vector<SourceValue>& row);
  static void add_deletion(RowEffect& effect, const std::vector<SourceValue>& row);

  TargetTable& table_;
  std::deque<RowEffect> effects_;
  // By the texts of the key, which change only if the publisher sends an old key.
  absl::flat_hash_map<std::string, RowEffect*> effects_by_key_;
};

}  // namespace tessera
