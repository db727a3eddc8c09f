#pragma once

#include "cli/backup/backup_catalog.h"
#include "cli/backup/change_sorter.h"
#include "cli/backup/restore_plan.h"
#include "cli/parallel_jobs.h"

namespace tessera::backup {

// The catalog and the rows that the source had at the point of a RestorePlan.
class RestoreSource {
 public:
  // The first two verify every file of the plan. kVerification and kCatalog have no rows.
  enum class Use : uint8_t {
    kVerification,
    kCluster,
    // It has only the rows of one relation.
    kTable,
    // The plan has no base, so the catalog has only the changed entries. read_shards also delivers
    // the deletions, and the changes of the catalog's relations. It prints nothing.
    kReplay,
    kCatalog,
  };

  // `plan` must outlive it. `relation_id` is for kTable.
  RestoreSource(const RestorePlan& plan, size_t thread_count, Use use, RelationId relation_id = 0);

  [[nodiscard]] const BackupCatalog& get_catalog() const { return catalog_; }
  // Of the snapshots and changes.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  // Returns the highest BackupManifest::transaction_id of the segments.
  [[nodiscard]] TransactionId get_transaction_id() const { return transaction_id_; }
  // Delivers the rows of the source's shards from `first_id` up to `end_id`, each in key order.
  // Some belong to relations that the catalog no longer has. Thread-safe.
  void read_shards(ShardId first_id, ShardId end_id,
                   absl::FunctionRef<void(const BlockRow&)> consume) const;

 private:
  struct Snapshot {
    const BackupFiles* files = nullptr;
    proto::TableSnapshot tables;
  };

  void apply_segments();
  // Applies the changes from `first` through `last`.
  void apply_changes(const proto::BlockSet& changes, Timestamp first, Timestamp last);
  void verify_snapshots();

  const RestorePlan& plan_;
  const size_t thread_count_;
  const Use use_;
  const RelationId relation_id_;
  std::optional<ProgressMeter> progress_;
  BackupCatalog catalog_;
  std::vector<Snapshot> snapshots_;
  std::optional<ChangeSorter> changes_;
  uint64_t byte_count_ = 0;
  TransactionId transaction_id_ = 0;
};

}  // namespace tessera::backup
