#include "coordinator/subscriptions/stream_applier.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "common/metrics.h"
#include "common/shared_memory_pool.h"
#include "coordinator/logical/pgoutput_writer.h"
#include "coordinator/subscriptions/change_applier.h"
#include "coordinator/subscriptions/publisher_queries.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr size_t kMaxQueueSize = size_t{32} << 20;
// The queue, the batch and its parameters each have up to this fraction of the statements' memory.
constexpr size_t kInverseQueueShare = 32;
// A position without rows is stored at most this often.
constexpr Duration kMinIdleProgressInterval = 500ms;
constexpr Duration kStatusUpdateInterval = 1s;
constexpr Duration kStopPollInterval = 100ms;
constexpr Duration kPublisherSilenceTimeout = 60s;
constexpr int kMaxBatchAttemptCount = 3;

using ChangeSpan = std::span<const SourceChange>;

bool is_progress(const SourceChange& change) {
  return change.kind == SourceChange::Kind::kProgress;
}

// Returns the number of changes up to and including the first commit, or all.
size_t measure_first_transaction(ChangeSpan changes) {
  return std::min<size_t>(std::ranges::find_if(changes, is_progress) - changes.begin() + 1,
                          changes.size());
}

// One task reads the stream into a queue. The other takes all complete transactions from it, and
// commits them as one, so batches grow with the lag. A transaction that exceeds the queue is
// written in parts.
class StreamApplier {
 public:
  StreamApplier(ApplyAttempt& attempt, ApplySession& session, PublisherConnection& publisher,
                Lsn& ordered_lsn)
      : attempt_(attempt), session_(session), publisher_(publisher), ordered_lsn_(ordered_lsn) {
    if (const SharedMemoryPool* pool = attempt.loop.get_memory_pool())
      max_queue_size_ = std::min(max_queue_size_, pool->capacity / kInverseQueueShare);
  }

  Task<> read_stream() {
    PgoutputReader reader;
    TimeSlice time_slice(loop_, TimeSlice::Mode::kUnthrottled);
    TimePoint input_time = loop_.get_time();
    send_status(/*requests_reply=*/true);
    while (true) {
      const TimePoint now = loop_.get_time();
      if (now >= status_time_ + kStatusUpdateInterval)
        send_status(now > input_time + kPublisherSilenceTimeout / 2);
      if (is_queue_full()) {
        co_await wait_for_queue();
        input_time = loop_.get_time();
      } else if (const std::optional<std::string_view> data = publisher_.take_copy_data()) {
        if (data->empty()) break;
        if (std::optional<SourceChange> change = reader.read_message(*data))
          add_change(std::move(*change));
        co_await time_slice.yield_if_expired();
      } else if (co_await publisher_.wait_for_input()) {
        input_time = now;
      } else if (now > input_time + kPublisherSilenceTimeout) {
        throw SqlError(SqlState::kConnectionFailure, "the publisher has sent nothing for {} s",
                       kPublisherSilenceTimeout / 1s);
      }
    }
    co_await publisher_.finish_command();
    throw SqlError(SqlState::kConnectionFailure, "the publisher has ended the stream");
  }

  Task<> apply_stream() {
    while (true) {
      while (!is_queue_full() &&
             (complete_count_ == 0 ||
              (!has_complete_rows_ && loop_.get_time() < next_idle_progress_time_)))
        co_await wait_for_queue();
      if (complete_count_ == 0) {
        co_await apply_large_transaction();
      } else {
        take_batch(complete_count_);
        co_await apply_transactions(batch_);
      }
      batch_.clear();
    }
  }

 private:
  [[nodiscard]] bool is_queue_full() const { return queue_size_ >= max_queue_size_; }

  Task<> wait_for_queue() {
    attempt_.throw_if_stopped();
    co_await queue_change_.wait_for_notification(loop_, loop_.get_time() + kStopPollInterval);
  }

  void add_change(SourceChange change) {
    if (is_progress(change)) {
      if (change.lsn <= received_lsn_ && !has_incomplete_rows_) return;
      received_lsn_ = std::max(received_lsn_, change.lsn);
      has_complete_rows_ |= has_incomplete_rows_;
      complete_count_ = queue_.size() + 1;
    }
    has_incomplete_rows_ = !is_progress(change);
    queue_size_ += change.byte_count;
    queue_.push_back(std::move(change));
    // The batch also exists as parameters.
    memory_charge_.set_size(queue_size_ + (batch_.empty() ? 0 : 2 * batch_size_));
    if (has_complete_rows_ || is_queue_full()) queue_change_.notify_all();
  }

  void take_batch(size_t change_count) {
    const auto end = queue_.begin() + static_cast<ptrdiff_t>(change_count);
    batch_.assign(std::make_move_iterator(queue_.begin()), std::make_move_iterator(end));
    queue_.erase(queue_.begin(), end);
    batch_size_ = 0;
    for (const SourceChange& change : batch_) batch_size_ += change.byte_count;
    queue_size_ -= batch_size_;
    complete_count_ -= std::min(complete_count_, change_count);
    has_complete_rows_ = complete_count_ > 0;
    queue_change_.notify_all();
  }

  void send_status(bool requests_reply) {
    status_time_ = loop_.get_time();
    publisher_.offer_copy_data(encode_status_update(attempt_.state.applied_lsn(),
                                                    convert_to_timestamptz(loop_.get_wall_time()),
                                                    requests_reply));
  }

  // The publisher learns of a position only after it has been stored.
  Task<> commit_progress(const SourceChange& progress) {
    co_await session_.commit_transaction([&](proto::SubscriptionState& state) {
      state.set_applied_lsn(std::max(state.applied_lsn(), progress.lsn));
      if (state.skip_lsn() < state.applied_lsn()) state.clear_skip_lsn();
      if (ordered_lsn_ < state.applied_lsn()) {
        state.clear_error_sqlstate();
        state.clear_error_message();
      }
      state.set_send_time(progress.send_time);
      state.set_apply_time(convert_to_timestamptz(loop_.get_wall_time()));
    });
    next_idle_progress_time_ = loop_.get_time() + kMinIdleProgressInterval;
    send_status(/*requests_reply=*/false);
  }

  Task<> write_changes(ChangeSpan changes) {
    static auto& counter =
        get_counter("subscription_changes_total",
                    "Changes that subscriptions have written, also in attempts that failed.");
    co_await applier_.apply_changes(changes, changes[0].lsn == ordered_lsn_);
    counter.Increment(
        static_cast<double>(changes.size() - std::ranges::count_if(changes, is_progress)));
  }

  // Returns the error to report for the transaction that commits at `lsn`.
  SqlError record_failed_transaction(SqlError error, Lsn lsn) {
    if (is_transient_apply_error(error)) return error;
    if (std::exchange(ordered_lsn_, lsn) != lsn)
      return {SqlState::kSerializationFailure,
              "the transaction at {} must be applied in its original order", format_lsn(lsn)};
    error.context = fmt::format("{}{}the transaction finished at {}", error.context,
                                error.context.empty() ? "" : " in ", format_lsn(lsn));
    return error;
  }

  Task<> apply_large_transaction() {
    const Lsn lsn = queue_.front().lsn;
    try {
      co_await session_.begin_transaction();
      do {
        while (!is_queue_full() && complete_count_ == 0) co_await wait_for_queue();
        take_batch(measure_first_transaction(queue_));
        co_await write_changes(batch_);
      } while (!is_progress(batch_.back()));
      co_await commit_progress(batch_.back());
    } catch (SqlError& error) {
      attempt_.throw_if_stopped();
      throw record_failed_transaction(std::move(error), lsn);
    }
  }

  Task<std::optional<SqlError>> try_commit_transactions(ChangeSpan changes) {
    std::optional<SqlError> failure;
    try {
      co_await session_.begin_transaction();
      co_await write_changes(changes);
      co_await commit_progress(changes.back());
    } catch (SqlError& error) {
      failure = std::move(error);
    }
    if (failure) co_await session_.roll_back_transaction();
    co_return failure;
  }

  // Halves a batch that fails, so that it stops exactly before a conflicting transaction.
  Task<> apply_transactions(ChangeSpan changes) {
    const Lsn lsn = changes[0].lsn;
    size_t split_index = measure_first_transaction(changes);
    const bool is_single = split_index == changes.size();
    if (is_single || lsn != ordered_lsn_) {
      for (int attempt_count = 1;; ++attempt_count) {
        std::optional<SqlError> failure = co_await try_commit_transactions(changes);
        if (!failure) co_return;
        if (!is_single &&
            (!is_transient_apply_error(*failure) || failure->sqlstate == SqlState::kOutOfMemory))
          break;
        const SqlError error = record_failed_transaction(std::move(*failure), lsn);
        // After other errors, only the stored position shows whether it has committed.
        if (!format_sqlstate(error.sqlstate).starts_with("40") ||
            attempt_count == kMaxBatchAttemptCount)
          throw SqlError(error);
      }
      const size_t middle = changes.size() / 2;
      const size_t end = middle + measure_first_transaction(changes.subspan(middle));
      if (end < changes.size()) {
        split_index = end;
      } else {
        // The last transaction has the second half.
        for (split_index = middle; !is_progress(changes[split_index - 1]);) --split_index;
      }
    }
    co_await apply_transactions(changes.first(split_index));
    co_await apply_transactions(changes.subspan(split_index));
  }

  ApplyAttempt& attempt_;
  ApplySession& session_;
  PublisherConnection& publisher_;
  Lsn& ordered_lsn_;
  EventLoop& loop_ = attempt_.loop.event_loop;
  ChangeApplier applier_{attempt_, session_};
  size_t max_queue_size_ = kMaxQueueSize;
  std::vector<SourceChange> queue_;
  size_t queue_size_ = 0;
  // The length of the queue's prefix that ends with its last commit.
  size_t complete_count_ = 0;
  // Whether that prefix, and whether the last transaction without a commit, has changed rows.
  bool has_complete_rows_ = false;
  bool has_incomplete_rows_ = false;
  WaitQueue queue_change_;
  Lsn received_lsn_ = 0;
  std::vector<SourceChange> batch_;
  size_t batch_size_ = 0;
  PoolCharge memory_charge_{attempt_.loop.get_memory_pool()};
  TimePoint status_time_;
  TimePoint next_idle_progress_time_;
};

Task<> start_slot_stream(ApplyAttempt& attempt, ApplySession& session,
                         PublisherConnection& publisher) {
  const SubscriptionDefinition& definition = attempt.get_definition();
  const Lsn applied_lsn = attempt.state.applied_lsn();
  const std::string system_id =
      co_await identify_publisher(publisher, attempt.state.system_id(), applied_lsn);
  const std::optional<Lsn> confirmed_lsn = co_await release_publisher_slot(
      publisher, definition.slot_name, attempt.state.publisher_process_id());
  if (applied_lsn != 0 && confirmed_lsn > applied_lsn) {
    throw SqlError(
        SqlState::kObjectNotInPrerequisiteState,
        R"(replication slot "{}" is at {}, but the subscription has only applied the changes before {})",
        definition.slot_name, format_lsn(confirmed_lsn.value_or(0)), format_lsn(applied_lsn))
        .with_hint("Another client has read or replaced the slot. Create the subscription again.");
  }
  co_await session.begin_transaction();
  co_await session.commit_transaction([&](proto::SubscriptionState& state) {
    state.set_system_id(system_id);
    state.set_publisher_process_id(publisher.get_process_id());
  });
  const std::string names =
      absl::StrJoin(definition.publications, ",", [](std::string* output, const std::string& name) {
        *output += quote_replication_name(name);
      });
  co_await publisher.run_query(fmt::format(
      "START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names '{}')",
      quote_replication_name(definition.slot_name), format_lsn(applied_lsn),
      absl::StrReplaceAll(names, {{"'", "''"}})));
}

}  // namespace

bool is_transient_apply_error(const SqlError& error) {
  constexpr std::string_view kClasses[] = {"08", "40", "53", "57", "58", "72", "TS"};
  return std::ranges::count(kClasses, format_sqlstate(error.sqlstate).substr(0, 2)) > 0 ||
         error.sqlstate == SqlState::kObjectInUse || error.sqlstate == SqlState::kLockNotAvailable;
}

Task<> apply_slot_stream(ApplyAttempt& attempt, ApplySession& session, Lsn& ordered_lsn) {
  const auto publisher = co_await attempt.connect_to_publisher(/*is_replication=*/true);
  co_await start_slot_stream(attempt, session, *publisher);
  StreamApplier applier(attempt, session, *publisher, ordered_lsn);
  TaskGroup tasks(attempt.loop.event_loop);
  tasks.start_task(attempt.run_task(applier.read_stream()));
  tasks.start_task(attempt.run_task(applier.apply_stream()));
  co_await tasks.wait_for_tasks();
  attempt.throw_if_stopped();
}

}  // namespace tessera
