#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "coordinator/coordinator.h"
#include "coordinator/execution/plan_cache.h"
#include "coordinator/introspection/monitoring/statement_recorder.h"
#include "coordinator/introspection/monitoring/transaction_history.h"
#include "coordinator/routines/sequences/sequence_state.h"
#include "coordinator/schema/access_control/role_cache.h"
#include "coordinator/schema/catalog/catalog_plans.h"
#include "coordinator/schema/catalog/change_tracker.h"
#include "coordinator/schema/catalog/descriptor_cache.h"
#include "coordinator/schema/catalog/name_scope.h"
#include "coordinator/session/row_encoder.h"
#include "coordinator/state/setting_definitions.h"
#include "sql/binder/stored_expressions.h"
#include "sql/executor/spill/spill_storage.h"
#include "transaction/distributed_transaction.h"

namespace tessera {

namespace procedural {
struct CompiledRoutine;
}
class CatalogSnapshot;
class NotificationClient;
class QueuedLockRequest;
class ResolvedTimestampTracker;
class SessionActivity;
class StatisticsCache;

// See SharedCatalogRead.
struct RunningCatalogRead {
  bool has_ended = false;
  // Empty after an error.
  std::optional<DescriptorCache::Entry> result;
  WaitQueue waiters;
};

// The QueuedLockRequests of a loop for one lock, in arrival order. `sent_requests` is never empty.
struct LockQueue {
  // An OID as in LockAnnouncement, and the requested mode.
  using Key = std::pair<uint32_t, LockMode>;

  std::list<QueuedLockRequest*> sent_requests;
  std::list<QueuedLockRequest*> waiting_requests;
};

struct CatalogState {
  // The catalog is known to be set up, with CoordinatorOptions::database as its first database.
  bool is_initialized = false;
  // The OIDs that the loop has reserved.
  uint32_t next_oid = 0;
  uint32_t end_oid = 0;
  // ClusterMap::abandonment_version at that reservation.
  uint64_t oid_abandonment_version = 0;
  // As in SequenceRange.
  Timestamp oid_reservation_timestamp = 0;
  // ClusterMap::skipped_id_block before the reservation. A restore raises it, and brings its own
  // OIDs.
  uint64_t oid_skipped_id_block = 0;
  // The entries of recent listings, by their encoding.
  absl::flat_hash_map<std::string, DescriptorPtr> listed_entries;
  // By role OID, the bytes that definitions have gained since their total size was last checked.
  absl::flat_hash_map<uint32_t, size_t> unchecked_growth;
  NameScopeRegistry name_scopes;
  absl::flat_hash_map<CatalogKey, std::shared_ptr<RunningCatalogRead>> running_reads;
};

// The work that an abandonment or an upgrade makes necessary.
struct RecoveryState {
  // The calls of start_index_verification whose work has not ended.
  uint64_t verification_request_count = 0;
  bool is_removing_retired_relations = false;
  // By OID, until when a table is known to agree with its shards after
  // `checked_abandonment_version`.
  absl::flat_hash_map<uint32_t, TimePoint> table_check_expiry_times;
  uint64_t checked_abandonment_version = 0;
};

// The parsed bodies of stored routines, with the plans of their statements.
struct RoutineCache {
  // By the OID and the version of the catalog entry.
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, std::shared_ptr<procedural::CompiledRoutine>>
      routines;
  // Of the bodies and their plans, as in PlanCache.
  size_t total_weight = 0;
};

// What the sessions of one coordinator event loop share. Not thread-safe.
struct LoopContext {
  const CoordinatorOptions& options;
  EventLoop& event_loop;
  RpcNode& rpc_node;
  ClusterView& cluster_view;
  UniqueIdAllocator& id_allocator;
  std::unique_ptr<TransactionDriver> transaction_driver;
  std::shared_ptr<const SettingValues> default_settings;
  // Shared by the loops of the process.
  StatisticsCache& statistics_cache;
  CatalogPlans catalog_plans{};
  CatalogState catalog_state{};
  RecoveryState recovery_state{};
  DescriptorCache descriptor_cache{};
  ChangeTracker change_tracker{*this};
  // By database OID: a result of CatalogStore::fetch_digest, and the snapshot of those entries.
  std::map<uint32_t, std::pair<Value, std::shared_ptr<const CatalogSnapshot>>> catalog_snapshots{};
  RoleCache role_cache{};
  PlanCache plan_cache{PlanCache::kDefaultCapacity};
  StoredExpressionCache stored_expression_cache{};
  RoutineCache routine_cache{};
  // The calls of start_retired_state_removal whose removal has not ended.
  uint64_t sequence_removal_request_count = 0;
  RowEncoder row_encoder{};
  SequenceRanges sequence_ranges{};
  // By table OID, the transactions that have announced ACCESS EXCLUSIVE: see AccessShareLocks.
  std::map<uint32_t, std::set<TransactionId>> lock_announcements{};
  // False while `lock_announcements` can lack those that precede this process's start.
  bool has_fetched_lock_announcements = false;
  std::map<LockQueue::Key, LockQueue> lock_queues{};
  // By shard, an epoch for which wait_for_former_holders has returned.
  std::map<ShardId, Epoch> confirmed_lock_epochs{};
  // When the map first showed each of the dead coordinators as dead.
  std::map<NodeId, TimePoint> coordinator_death_times{};
  std::list<SessionActivity*> sessions{};
  StatementRecorder statement_recorder{};
  TransactionHistory transaction_history{};
  std::unique_ptr<SpillStorage> spill_storage{};
  // For the long lines of COPY FROM, which wait for it. Shared by the loops of the process.
  SharedMemoryPool* copy_line_pool = nullptr;
  // Limits the part of get_memory_pool that the prepared statements of idle sessions hold.
  SharedMemoryPool* idle_statement_pool = nullptr;
  ResolvedTimestampTracker* resolved_timestamp = nullptr;
  NotificationClient* notification_client = nullptr;

  // Null if the node has no memory budget.
  [[nodiscard]] SharedMemoryPool* get_memory_pool() const {
    return spill_storage ? spill_storage->get_memory_pool() : nullptr;
  }
};

}  // namespace tessera
