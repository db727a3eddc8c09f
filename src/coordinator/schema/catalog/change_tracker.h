#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>

#include "common/sql_error.h"
#include "coordinator/schema/catalog/descriptor_cache.h"
#include "runtime/task.h"
#include "runtime/wait_queue.h"

namespace tessera {

namespace proto {
class CatalogChange;
class CatalogKeys;
}  // namespace proto
struct ChangeLog;
struct LoopContext;
class SessionTransaction;

// Parse uses a cache that a round has validated this recently, and a commit that a loop has not
// acknowledged returns this much later. Only the description of a statement depends on that.
inline constexpr Duration kMaxDescriptionAge = 250ms;

// Keeps one event loop's DescriptorCache valid up to a catalog timestamp: the cache has no entry
// that precedes a change at or below it, except under a pending key. A key is pending until its
// transaction is known to have ended, and no lookup may use it meanwhile.
//
// The changes normally arrive from commit_catalog_change. A loop that has missed one reads the
// change log.
class ChangeTracker {
 public:
  explicit ChangeTracker(LoopContext& loop) : loop_(loop) {}

  void register_handlers();

  // Returns the lowest catalog timestamp for which the cache is not valid.
  [[nodiscard]] Timestamp get_validity_limit() const { return validity_limit_; }
  // Returns once the cache is valid for `catalog_timestamp`, which a round has returned. The loop's
  // sessions share the read. Throws 40001 if it fails, or the cancellation of `transaction`.
  Task<> refresh_cache(Timestamp catalog_timestamp, SessionTransaction& transaction);

  [[nodiscard]] bool is_pending(const CatalogKey& key) const {
    return !pending_changes_.empty() && find_pending_change(key) != nullptr;
  }
  // Returns once `key` is not pending. Throws 40001 if the outcome of a change is unavailable.
  Task<> wait_for_pending_changes(const CatalogKey& key, SessionTransaction& transaction);
  // All roles are one entry. While that is pending, this can return its former version, in which
  // the role `role_oid` has the same rights. Otherwise it returns null.
  [[nodiscard]] DescriptorPtr find_unchanged_roles(uint32_t role_oid) const;
  // Every later read must see the outcome of `id`.
  void end_change(TransactionId id);

  // The cache is valid for a round that was requested at `request_time`.
  void record_validation(TimePoint request_time) {
    validation_time_ = std::max(validation_time_, request_time);
  }
  [[nodiscard]] bool is_recently_validated(TimePoint now) const {
    return validation_time_ > now - kMaxDescriptionAge;
  }

 private:
  struct KeySet {
    [[nodiscard]] bool has_key(const CatalogKey& key) const {
      return has_all_keys || keys.contains(key);
    }

    absl::flat_hash_set<CatalogKey> keys{};
    bool has_all_keys = false;
  };
  struct PendingChange {
    KeySet keys;
    // Of the last failed status lookup.
    std::shared_ptr<const SqlError> error{};
  };

  [[nodiscard]] const PendingChange* find_pending_change(const CatalogKey& key) const;
  static KeySet decode_keys(const proto::CatalogKeys& keys);
  void drop_entries(const KeySet& key_set);
  void handle_change(const proto::CatalogChange& change);
  void handle_map();
  // Polls the transaction's status after `poll_delay`, because its coordinator can fail.
  void add_pending_change(const proto::CatalogChange& change, Duration poll_delay);
  Task<> resolve_pending_change(TransactionId id, Duration poll_delay);
  // Returns false if the transaction can still commit.
  Task<bool> poll_transaction_end(TransactionId id);
  void start_refresh();
  Task<> run_refresh();
  void apply_log(const ChangeLog& log, Timestamp catalog_timestamp);

  LoopContext& loop_;
  // 0 until the change log has been read.
  Timestamp validity_limit_ = 0;
  std::map<TransactionId, PendingChange> pending_changes_;
  WaitQueue change_ended_;
  // The entry that the only pending change of the roles replaces, or null.
  DescriptorPtr former_roles_;
  // The highest argument of refresh_cache.
  Timestamp requested_timestamp_ = 0;
  bool is_refreshing_ = false;
  // A change has arrived out of order since the last refresh started.
  bool has_gap_ = false;
  // Its waiters fail together, instead of repeating the read one by one.
  std::shared_ptr<const SqlError> refresh_error_;
  WaitQueue refresh_ended_;
  TimePoint validation_time_ = TimePoint::min();
  // From the last map.
  uint64_t abandonment_version_ = 0;
  uint64_t quorum_generation_number_ = 0;
};

}  // namespace tessera
