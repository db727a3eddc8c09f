#include "coordinator/schema/catalog/change_tracker.h"

#include "coordinator/schema/catalog/catalog_rows.h"
#include "coordinator/schema/catalog/change_log.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/state/session_context.h"
#include "pgwire/null_client.h"

namespace tessera {
namespace {

constexpr Duration kFirstPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kRefreshRetryInterval = 200ms;

}  // namespace

void ChangeTracker::register_handlers() {
  loop_.cluster_view.add_listener([this] { handle_map(); });
  loop_.rpc_node.register_handler<proto::CatalogChange>(
      [this](const proto::CatalogChange& change, RpcCaller caller) {
        handle_change(change);
        loop_.rpc_node.send_response(caller, proto::CatalogChangeResponse());
      });
  loop_.rpc_node.register_handler<proto::CatalogChangeEnd>(
      [this](const proto::CatalogChangeEnd& end, RpcCaller /*caller*/) {
        end_change(end.transaction_id());
      });
}

// The refresh would otherwise wait for a statement, when shard 0 can be unavailable.
void ChangeTracker::handle_map() {
  const uint64_t abandonment_version = loop_.cluster_view.get_map().abandonment_version;
  // The catalog can have lost definitions, and the end of the change log.
  if (std::exchange(abandonment_version_, abandonment_version) != abandonment_version) {
    validity_limit_ = requested_timestamp_ = 0;
    drop_entries({.has_all_keys = true});
  }
  // A new generation can start with a higher catalog timestamp.
  const uint64_t generation_number = loop_.cluster_view.get_quorum().get_generation_number();
  const bool is_new_generation =
      std::exchange(quorum_generation_number_, generation_number) != generation_number;
  if (generation_number != 0 && (is_new_generation || validity_limit_ == 0)) start_refresh();
}

void ChangeTracker::handle_change(const proto::CatalogChange& change) {
  const CatalogKey roles_key = make_roles_key();
  DescriptorCache& cache = loop_.descriptor_cache;
  if (cache.find_entry(roles_key) == nullptr) cache.import_entry(roles_key);
  const DescriptorCache::Entry* cached = cache.find_entry(roles_key);
  const DescriptorPtr roles =
      cached != nullptr && !is_pending(roles_key) ? cached->descriptor : nullptr;
  add_pending_change(change, kFirstPollInterval);
  if (change.start_position() + 1 == validity_limit_) {
    if (roles && is_pending(roles_key)) former_roles_ = roles;
    validity_limit_ = change.end_position() + 1;
  } else if (change.end_position() >= validity_limit_ && loop_.cluster_view.has_map()) {
    has_gap_ = true;
    start_refresh();
  }
}

ChangeTracker::KeySet ChangeTracker::decode_keys(const proto::CatalogKeys& keys) {
  KeySet key_set{.has_all_keys = keys.has_all_keys()};
  for (const auto& key : keys.keys()) key_set.keys.insert(decode_catalog_key(key));
  return key_set;
}

const ChangeTracker::PendingChange* ChangeTracker::find_pending_change(
    const CatalogKey& key) const {
  for (const auto& [id, change] : pending_changes_) {
    if (change.keys.has_key(key)) return &change;
  }
  return nullptr;
}

DescriptorPtr ChangeTracker::find_unchanged_roles(uint32_t role_oid) const {
  return former_roles_ && !is_pending(make_rights_key(role_oid)) ? former_roles_ : nullptr;
}

void ChangeTracker::drop_entries(const KeySet& key_set) {
  if (key_set.has_key(make_roles_key())) former_roles_.reset();
  if (key_set.has_all_keys) loop_.descriptor_cache.invalidate_all_keys();
  for (const CatalogKey& key : key_set.keys) loop_.descriptor_cache.invalidate_key(key);
}

void ChangeTracker::add_pending_change(const proto::CatalogChange& change, Duration poll_delay) {
  const auto [entry, is_new] =
      pending_changes_.try_emplace(change.transaction_id(), decode_keys(change.keys()));
  if (!is_new) return;
  // Plans and authorizations that have used the entries need a new generation of the cache.
  drop_entries(entry->second.keys);
  loop_.event_loop.spawn_task(resolve_pending_change(change.transaction_id(), poll_delay));
}

void ChangeTracker::end_change(TransactionId id) {
  const auto change = pending_changes_.extract(id);
  if (!change) return;
  // A prefetch, or another loop, can have stored the former entries again.
  drop_entries(change.mapped().keys);
  change_ended_.notify_all();
}

Task<> ChangeTracker::resolve_pending_change(TransactionId id, Duration poll_delay) {
  do {
    co_await loop_.event_loop.sleep_for(poll_delay);
    if (!pending_changes_.contains(id)) co_return;
    poll_delay = std::clamp(2 * poll_delay, kFirstPollInterval, kMaxPollInterval);
  } while (!co_await poll_transaction_end(id));
  if (pending_changes_.contains(id)) start_pending_change_deletion(loop_, id);
  end_change(id);
}

Task<bool> ChangeTracker::poll_transaction_end(TransactionId id) {
  if (!loop_.cluster_view.has_map()) co_return false;
  const auto transaction = loop_.transaction_driver->create_transaction();
  try {
    if (co_await transaction->resolve_transaction(id, /*force_abort=*/false) ==
        TransactionStatus::kInProgress)
      co_return false;
  } catch (const SqlError& error) {
    // The cluster does not know the id.
    if (error.sqlstate == SqlState::kInvalidParameterValue) co_return true;
    if (const auto change = pending_changes_.find(id); change != pending_changes_.end())
      change->second.error = std::make_shared<SqlError>(error);
    co_return false;
  }
  co_return true;
}

Task<> ChangeTracker::wait_for_pending_changes(const CatalogKey& key,
                                               SessionTransaction& transaction) {
  while (const PendingChange* change = find_pending_change(key)) {
    const std::shared_ptr<const SqlError> earlier_error = change->error;
    co_await transaction.wait_on_queue(change_ended_);
    change = find_pending_change(key);
    if (change == nullptr || !change->error || change->error == earlier_error) continue;
    throw SqlError(SqlState::kSerializationFailure,
                   "could not read a definition: the outcome of its change is unavailable")
        .with_detail(fmt::format("The status lookup failed: {}.", change->error->message))
        .with_hint("The transaction did not commit and can be retried.");
  }
}

Task<> ChangeTracker::refresh_cache(Timestamp catalog_timestamp, SessionTransaction& transaction) {
  const std::shared_ptr<const SqlError> earlier_error = refresh_error_;
  while (catalog_timestamp >= validity_limit_) {
    if (refresh_error_ != earlier_error) throw SqlError(*refresh_error_);
    requested_timestamp_ = std::max(requested_timestamp_, catalog_timestamp);
    start_refresh();
    co_await transaction.wait_on_queue(refresh_ended_);
  }
}

void ChangeTracker::start_refresh() {
  if (!std::exchange(is_refreshing_, true)) loop_.event_loop.spawn_task(run_refresh());
}

Task<> ChangeTracker::run_refresh() {
  // The caller can be a listener of the map.
  co_await loop_.event_loop.yield_thread();
  const uint64_t abandonment_version = abandonment_version_;
  has_gap_ = false;
  bool has_failed = false;
  try {
    NullClient client;
    SessionContext session(loop_, {}, client);
    RealTimeOrder& order = session.transaction.get_distributed_transaction().get_order();
    const QuorumValues bound = co_await order.wait_for_bound(order.request_round());
    const Timestamp catalog_timestamp = std::max(bound.catalog_timestamp, requested_timestamp_);
    const ChangeLog log = co_await read_change_log(loop_.catalog_plans, session.transaction);
    if (abandonment_version == abandonment_version_) apply_log(log, catalog_timestamp);
  } catch (const SqlError& error) {
    refresh_error_ = std::make_shared<SqlError>(error);
    has_failed = true;
  }
  is_refreshing_ = false;
  refresh_ended_.notify_all();
  if (has_gap_ || abandonment_version != abandonment_version_) co_return start_refresh();
  if (!has_failed) co_return;
  // Only the last failure is retried.
  const std::shared_ptr<const SqlError> error = refresh_error_;
  co_await loop_.event_loop.sleep_for(kRefreshRetryInterval);
  if (refresh_error_ == error) start_refresh();
}

// `catalog_timestamp` precedes the read of `log`.
void ChangeTracker::apply_log(const ChangeLog& log, Timestamp catalog_timestamp) {
  if (validity_limit_ == 0) {
    drop_entries({.has_all_keys = true});
  } else {
    drop_entries(decode_keys(log.list_keys_after(validity_limit_ - 1)));
  }
  for (const proto::CatalogChange& change : log.pending_changes)
    add_pending_change(change, /*poll_delay=*/{});
  validity_limit_ = std::max({validity_limit_, log.end_position + 1, catalog_timestamp + 1});
}

}  // namespace tessera
