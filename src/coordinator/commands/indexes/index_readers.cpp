#include "coordinator/commands/indexes/index_readers.h"

#include <algorithm>
#include <set>

#include "coordinator/introspection/monitoring/lock_views.h"
#include "coordinator/introspection/session_activity.pb.h"

namespace tessera {
namespace {

constexpr Duration kFirstPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;

}  // namespace

Task<> wait_for_index_readers(SessionContext& session, std::vector<RelationId> index_ids) {
  const Duration lock_timeout = session.settings.get_values().lock_timeout;
  const TimePoint start_time = session.get_time();
  std::set<int32_t> blocked_process_ids;
  // The process ids and start times of the transactions that the first poll has found.
  std::set<std::pair<int32_t, int64_t>> initial_readers;
  for (Duration interval = kFirstPollInterval;;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    const proto::SessionActivityResponse activity = co_await fetch_locking_sessions(session.loop);
    std::vector<const proto::SessionActivityResponse::Session*> readers;
    bool is_reader_itself = false;
    for (const auto& other : activity.sessions()) {
      if (other.process_id() == session.process_id)
        is_reader_itself = !other.suspended_index_ids().empty();
      if (other.process_id() == session.process_id ||
          std::ranges::find_first_of(index_ids, other.suspended_index_ids()) == index_ids.end())
        continue;
      const std::pair reader(other.process_id(), other.transaction_start_time());
      if (interval == kFirstPollInterval) initial_readers.insert(reader);
      if (initial_readers.contains(reader)) readers.push_back(&other);
    }
    if (readers.empty()) co_return;
    const auto wait_events = co_await fetch_wait_events(session.loop);
    const std::set<int32_t> previous_ids = std::exchange(blocked_process_ids, {});
    size_t stalled_count = 0;
    for (const auto* reader : readers) {
      const bool can_wait_for_session = is_reader_itself && reader->state() == "active";
      if (!can_wait_for_session && !reader->has_queue_wait_microseconds() &&
          std::ranges::none_of(reader->transaction_ids(),
                               [&](TransactionId id) { return wait_events.contains(id); }))
        continue;
      blocked_process_ids.insert(reader->process_id());
      stalled_count += previous_ids.count(reader->process_id());
    }
    if (stalled_count == readers.size() && interval == kMaxPollInterval) co_return;
    if (lock_timeout != Duration::zero() && session.get_time() - start_time >= lock_timeout)
      throw SqlError(SqlState::kLockNotAvailable, "canceling statement due to lock timeout");
    co_await session.transaction.sleep_for(interval);
  }
}

}  // namespace tessera
