#include "transaction/participant/access/row_history.h"

namespace tessera {

bool can_have_history(const RequestTarget& target, const HistoryQuery& query) {
  ShardParticipant& primary = *target.primary;
  // The bounds do not cover the versions of a shard copy or of an earlier process.
  if (query.start_timestamp < primary.get_max_inherited_timestamp()) return true;
  const HeaderBounds bounds = primary.get_environment().store.get_header_bounds(
      {query.row_id.first, primary.get_shard_id()}, query.row_id.second);
  return query.start_timestamp < bounds.row_end_timestamp ||
         (query.includes_update_locks && query.start_timestamp < bounds.update_lock_timestamp);
}

Task<RowHistory> read_row_history(RequestContext& context, const RequestTarget& target,
                                  HistoryQuery query) {
  const TableShard table{query.row_id.first, target.primary->get_shard_id()};
  RowHistory history;
  bool is_start_version_locked = false;
  for (Timestamp timestamp = kMaxTimestamp; timestamp > query.start_timestamp;) {
    const StoredVersion version = co_await context.environment.store.read_stored_version(
        table, query.row_id.second, timestamp);
    co_await context.yield_if_needed();
    context.check_target(target);
    if (version.commit_timestamp <= query.start_timestamp) break;
    const auto [header, payload] = decode_version(version.stored_value);
    if (header.ends_prior_row(/*is_tombstone=*/!payload)) {
      // The versions that have been read so far belong to later rows with this key.
      history = {version.commit_timestamp, std::optional<std::string>(header.successor_key)};
    }
    history.has_update_lock_write |= query.includes_update_locks && header.has_update_lock;
    is_start_version_locked = header.locks_prior_version;
    timestamp = version.commit_timestamp - 1;
  }
  history.has_update_lock_write |= query.includes_update_locks && is_start_version_locked;
  co_return history;
}

}  // namespace tessera
