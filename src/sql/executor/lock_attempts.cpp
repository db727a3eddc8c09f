#include "sql/executor/lock_attempts.h"

#include <utility>

#include "common/recheck_error.h"

namespace tessera {
namespace {

// Forgetting an attempt or an average only costs a request.
constexpr size_t kMaxHistoryByteCount = size_t{512} << 10;
constexpr size_t kMaxRelationCount = 1024;
constexpr double kAverageWeight = 1.0 / 8;
constexpr Duration kAttemptTimeout = 1s;

size_t estimate_size(const LockAttempts::RowId& row) {
  return 2 * (sizeof(row) + std::get<std::string>(row).size());
}

}  // namespace

LockAttempts::Consumer::Consumer(LockAttempts& attempts, RelationId relation_id)
    : attempts_(attempts), relation_id_(relation_id), start_number_(++attempts.last_number_) {
  attempts_.consumer_numbers_.insert(start_number_);
}

LockAttempts::Consumer::~Consumer() {
  finish_attempts();
  attempts_.consumer_numbers_.erase(start_number_);
  attempts_.remove_old_attempts();
}

size_t LockAttempts::Consumer::estimate_skipped_rows() const {
  const auto entry = attempts_.skipped_row_counts_.find(relation_id_);
  return entry == attempts_.skipped_row_counts_.end() ? 0 : static_cast<size_t>(entry->second);
}

void LockAttempts::Consumer::record_skipped_rows(size_t row_count) {
  if (attempts_.skipped_row_counts_.size() == kMaxRelationCount)
    attempts_.skipped_row_counts_.clear();
  double& average = attempts_.skipped_row_counts_[relation_id_];
  average += (static_cast<double>(row_count) - average) * kAverageWeight;
}

bool LockAttempts::Consumer::try_start_attempt(RowId row) {
  uint64_t& number = attempts_.request_numbers_[row];
  if (number > start_number_) {
    awaited_numbers_.push_back(number);
    return false;
  }
  if (request_number_ == 0) {
    request_number_ = ++attempts_.last_number_;
    attempts_.open_request_numbers_.insert(request_number_);
  }
  number = request_number_;
  attempts_.history_byte_count_ += estimate_size(row);
  attempts_.history_.emplace_back(std::move(row), number);
  attempts_.remove_old_attempts();
  return true;
}

void LockAttempts::Consumer::finish_attempts() {
  if (attempts_.open_request_numbers_.erase(std::exchange(request_number_, 0)) > 0)
    attempts_.request_finished_.notify_all();
}

Task<> LockAttempts::Consumer::wait_for_other_attempts() {
  EventLoop& loop = attempts_.loop_;
  const TimePoint deadline = loop.get_time() + kAttemptTimeout;
  for (const uint64_t number : std::exchange(awaited_numbers_, {})) {
    while (attempts_.open_request_numbers_.contains(number)) {
      if (loop.get_time() >= deadline)
        throw make_recheck_error("Another statement has not finished locking a skipped row.");
      co_await attempts_.request_finished_.wait_for_notification(loop, deadline);
    }
  }
}

void LockAttempts::remove_old_attempts() {
  const uint64_t min_number = consumer_numbers_.empty() ? UINT64_MAX : *consumer_numbers_.begin();
  while (!history_.empty() &&
         (history_.front().second < min_number || history_byte_count_ > kMaxHistoryByteCount)) {
    const auto& [row, number] = history_.front();
    if (const auto entry = request_numbers_.find(row);
        entry != request_numbers_.end() && entry->second == number)
      request_numbers_.erase(entry);
    history_byte_count_ -= estimate_size(row);
    history_.pop_front();
  }
}

}  // namespace tessera
