#include "coordinator/commands/ddl/revocation_counts.h"

#include <memory>
#include <vector>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "transaction/lock_revocation.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

// Returns the highest revocation count that any shard has for `oid`, and at least `catalog_count`.
Task<uint32_t> find_max_revocation_count(LoopContext& loop, uint32_t oid, uint32_t catalog_count) {
  const RelationId id = make_revocation_relation_id(oid);
  const std::vector<ShardId> shard_ids = list_all_shards(loop.cluster_view);
  uint32_t max_count = catalog_count;
  if (co_await has_relation_version(loop, {id, max_count}, shard_ids)) co_return max_count;
  // The counts differ by the number of lost revocations.
  for (const ShardId& shard_id : shard_ids) {
    for (uint32_t distance = 0;; ++distance) {
      if (co_await has_relation_version(loop, {id, max_count + distance}, {&shard_id, 1})) {
        max_count += distance;
        break;
      }
      if (distance > 0 && distance <= max_count &&
          co_await has_relation_version(loop, {id, max_count - distance}, {&shard_id, 1}))
        break;
    }
  }
  co_return max_count;
}

Task<> reconcile_revocation_count(SessionContext& session, CatalogKey key, uint32_t oid) {
  const std::vector<ShardId> shard_ids = list_all_shards(session.loop.cluster_view);
  const auto get_version = [oid](const DescriptorPtr& entry) {
    return RelationVersion{make_revocation_relation_id(oid),
                           entry ? entry->lock_revocation_count : 0};
  };
  DescriptorPtr entry = co_await session.catalog.find_entry(key, SessionCatalog::Source::kCatalog);
  if (co_await has_relation_version(session.loop, get_version(entry), shard_ids)) co_return;
  session.settings.change_setting("lock_timeout", "100ms", /*is_local=*/true);
  entry = co_await session.catalog.lock_entry(key);
  const RelationVersion version = get_version(entry);
  if (co_await has_relation_version(session.loop, version, shard_ids)) co_return;
  const uint32_t max_count = co_await reset_revocation_count(session, oid, version.version);
  if (entry) co_await revoke_all_locks(session, oid, entry, max_count);
}

}  // namespace

Task<uint32_t> reset_revocation_count(SessionContext& session, uint32_t oid,
                                      uint32_t catalog_count) {
  const uint32_t max_count = co_await find_max_revocation_count(session.loop, oid, catalog_count);
  session.access_share_locks.renew_lock(oid, max_count);
  const std::vector<ShardId> shard_ids = list_all_shards(session.loop.cluster_view);
  co_await force_relation_version(session, {make_revocation_relation_id(oid), catalog_count},
                                  shard_ids);
  co_return max_count;
}

Task<DescriptorPtr> revoke_all_locks(SessionContext& session, uint32_t oid, DescriptorPtr entry,
                                     uint32_t max_count) {
  RelationDescriptor changed = *entry;
  uint32_t& count = changed.lock_revocation_count;
  do {
    count = co_await session.access_share_locks.revoke_locks(oid, count);
  } while (count <= max_count);
  co_return co_await session.catalog.replace_entry(*entry, std::move(changed));
}

Task<bool> try_reconcile_revocation_count(LoopContext& loop, CatalogKey key, uint32_t oid) {
  const std::unique_ptr<SqlError> error = co_await try_in_new_session(
      loop, key.database_oid,
      [&](SessionContext& session) { return reconcile_revocation_count(session, key, oid); });
  // replace_lost_table resets the count of a lost table.
  co_return !error || error->sqlstate == SqlState::kObjectNotInPrerequisiteState;
}

}  // namespace tessera
