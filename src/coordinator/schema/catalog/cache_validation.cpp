#include "coordinator/schema/catalog/cache_validation.h"

#include "coordinator/state/session_transaction.h"

namespace tessera {

RoundNumber CacheValidation::request_round() {
  const uint64_t statement_number = transaction_.get_statement_number();
  const bool is_same_statement =
      std::exchange(statement_number_, statement_number) == statement_number;
  // Further input of the client must not prolong the statement.
  if (round_ != 0 && is_same_statement && transaction_.is_in_statement()) return round_;
  // The count is always 0 without a connection.
  const uint64_t read_count = client_.get_read_count();
  const bool is_same_input = std::exchange(read_count_, read_count) == read_count;
  if (round_ != 0 && is_same_input && (read_count != 0 || is_same_statement)) return round_;
  RealTimeOrder& order = transaction_.get_distributed_transaction().get_order();
  request_time_ = loop_.event_loop.get_time();
  round_ = read_count == ended_read_count_ ? order.request_round() : order.request_arrival_round();
  return round_;
}

bool CacheValidation::try_confirm_mark(const Mark& mark) {
  const auto bound = loop_.cluster_view.get_quorum().find_bound(request_round());
  if (!bound || bound->catalog_timestamp >= mark.validity_limit) return false;
  loop_.change_tracker.record_validation(request_time_);
  return true;
}

bool CacheValidation::try_use_cache() {
  if (!is_deferred_) return try_confirm_mark(create_mark());
  ++deferred_use_count_;
  return true;
}

Task<Timestamp> CacheValidation::validate_cache() {
  const QuorumValues bound = co_await transaction_.wait_for_bound(request_round());
  ChangeTracker& tracker = loop_.change_tracker;
  co_await tracker.refresh_cache(bound.catalog_timestamp, transaction_);
  tracker.record_validation(request_time_);
  co_return bound.catalog_timestamp;
}

Task<> CacheValidation::apply_committed_changes() {
  RealTimeOrder& order = transaction_.get_distributed_transaction().get_order();
  const QuorumValues bound = co_await transaction_.wait_for_bound(order.request_round());
  co_await loop_.change_tracker.refresh_cache(bound.catalog_timestamp, transaction_);
}

Task<bool> CacheValidation::confirm_mark(Mark mark) {
  const Timestamp catalog_timestamp = co_await validate_cache();
  co_return catalog_timestamp < mark.validity_limit ||
      mark.generation == loop_.descriptor_cache.get_generation();
}

bool CacheValidation::can_depend_on_definitions(const SqlError& error) {
  const std::string code = format_sqlstate(error.sqlstate);
  return !code.starts_with("40") && !code.starts_with("57") && !code.starts_with("08") &&
         error.sqlstate != SqlState::kLockNotAvailable && error.sqlstate != SqlState::kStalePlan;
}

}  // namespace tessera
