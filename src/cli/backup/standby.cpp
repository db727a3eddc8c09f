#include "cli/backup/standby.h"

#include <absl/time/clock.h>
#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <thread>

#include "cli/backup/archive_tail.h"
#include "cli/backup/backup_caller.h"
#include "cli/backup/relation_loading.h"
#include "cli/backup/replay_batch.h"
#include "cli/backup/restore.h"

namespace tessera::backup {
namespace {

using proto::BackupRequest;
using proto::StandbyState;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kArchivePollInterval{100};
constexpr std::chrono::seconds kLagReportInterval{10};
// While the standby is behind, a transaction applies several segments of about this size in all.
// Rows that change repeatedly are then written less often.
constexpr uint64_t kReplayBatchSize = uint64_t{32} << 20;
constexpr uint64_t kMaxBatchSegmentCount = 64;

// Consecutive segments, read and sorted.
struct SegmentBatch {
  SegmentBatch(RestorePlan segment_plan, size_t thread_count)
      : plan(std::move(segment_plan)), source(plan, thread_count, RestoreSource::Use::kReplay) {}

  const RestorePlan plan;
  const RestoreSource source;
};

// The standby's state is all that an interruption leaves, so any number of these can run at once.
class ArchiveFollower {
 public:
  // With `stops_at_end`, it applies only what the archive has, and retries like a restore.
  ArchiveFollower(const BackupOptions& options, bool stops_at_end)
      : options_(options),
        stops_at_end_(stops_at_end),
        files_(std::make_shared<BackupFiles>(options.location)) {}

  // Returns the standby's state when that is promoted, or at the end.
  StandbyState apply_archive() {
    while (true) {
      try {
        if (try_apply_archive()) return state_;
      } catch (const FileError&) {
        throw;
      } catch (const GapError&) {
        throw;
      } catch (const QueryError& error) {
        if (is_caused_by_rows(error) || error.sqlstate.starts_with("XX")) throw;
        wait_after_failure(error);
      } catch (const std::runtime_error& error) {
        wait_after_failure(error);
      }
    }
  }

 private:
  void wait_after_failure(const std::runtime_error& error) {
    if (stops_at_end_ && ++failure_count_ == kMaxAttemptCount)
      throw std::runtime_error(error.what());
    if (std::exchange(last_failure_, error.what()) != error.what())
      fmt::print(stderr, "Will try again to apply the archive: {}\n", last_failure_);
    std::this_thread::sleep_for(kRetryDelay);
  }

  // Returns false if it must start again from the standby's state.
  bool try_apply_archive() {
    SqlConnection connection("");
    // The lock of a process whose machine has failed must not block the next one for long.
    connection.run_query("SET idle_in_transaction_session_timeout = '60s'");
    if (!load_standby(connection)) return true;
    ArchiveTail tail(files_, state_, shard_count_);
    std::unique_ptr<SegmentBatch> batch = read_batch(tail);
    while (batch || !stops_at_end_) {
      if (!batch) {
        std::this_thread::sleep_for(kArchivePollInterval);
        if (read_state(connection).is_promoted()) return false;
        report_lag();
        batch = read_batch(tail);
        continue;
      }
      std::future<std::unique_ptr<SegmentBatch>> next_batch =
          std::async(std::launch::async, [&] { return read_batch(tail); });
      if (!try_commit_batch(connection, *batch)) return false;
      report_lag();
      batch = next_batch.get();
    }
    return true;
  }

  static StandbyState read_state(SqlConnection& connection) {
    return send_backup_request(connection, make_request(&BackupRequest::mutable_read_standby_state))
        .standby_state();
  }

  // Returns false if it is promoted. A batch commits only if the state has not changed since.
  bool load_standby(SqlConnection& connection) {
    state_ = read_state(connection);
    if (state_.is_promoted()) return false;
    shard_count_ =
        send_backup_request(connection, make_request(&BackupRequest::mutable_describe_cluster))
            .shard_count();
    const proto::BackupResponse listing =
        send_backup_request(connection, make_request(&BackupRequest::mutable_list_tables));
    standby_.tables.clear();
    for (const std::string& bytes : listing.tables()) {
      const RelationDescriptor table = decode_relation_descriptor(bytes);
      for (const IndexDescriptor& index : table.indexes) {
        if (index.state != IndexState::kValid) standby_.invalid_index_ids.insert(index.id);
      }
      standby_.tables.emplace(std::pair(table.database_oid, table.oid), table);
    }
    return true;
  }

  // Returns null if the archive has no further segment yet.
  std::unique_ptr<SegmentBatch> read_batch(ArchiveTail& tail) {
    std::optional<RestorePlan> plan = tail.plan_next_segments(batch_segment_count_, stops_at_end_);
    if (!plan) return nullptr;
    auto batch = std::make_unique<SegmentBatch>(std::move(*plan), options_.thread_count);
    const uint64_t segment_count = batch->plan.segments.size();
    batch_segment_count_ = std::clamp<uint64_t>(
        segment_count * kReplayBatchSize / (batch->source.get_byte_count() + 1), 1,
        std::min(4 * segment_count, kMaxBatchSegmentCount));
    return batch;
  }

  bool try_commit_batch(SqlConnection& connection, const SegmentBatch& batch) {
    BackupRequest request;
    BackupRequest::WriteStandbyState& write = *request.mutable_write_standby_state();
    write.set_expected_timestamp(state_.position().timestamp());
    StandbyState& state = *write.mutable_state() = state_;
    *state.mutable_position() = batch.plan.point;
    state.set_transaction_id(std::max(state.transaction_id(), batch.source.get_transaction_id()));
    connection.run_query("BEGIN ISOLATION LEVEL READ COMMITTED");
    if (!send_backup_request(connection, request).is_applied() ||
        !replay_batch(connection, batch.source, shard_count_, standby_))
      return false;
    connection.run_query("COMMIT");
    state_ = state;
    failure_count_ = 0;
    last_failure_.clear();
    return true;
  }

  void report_lag() {
    if (Clock::now() < next_report_time_) return;
    next_report_time_ = Clock::now() + kLagReportInterval;
    const uint64_t time = state_.position().wall_time();
    const auto lag = static_cast<double>(absl::GetCurrentTimeNanos() - static_cast<int64_t>(time));
    fmt::print(stderr, "The standby has the commits up to {}, and lags by {:.1f} s\n",
               format_wall_time(time), std::max(lag, 0.0) / 1e9);
  }

  const BackupOptions& options_;
  const bool stops_at_end_;
  const std::shared_ptr<const BackupFiles> files_;
  StandbyState state_;
  uint32_t shard_count_ = 0;
  StandbyTables standby_;
  size_t batch_segment_count_ = 1;
  int failure_count_ = 0;
  std::string last_failure_;
  Clock::time_point next_report_time_;
};

proto::BackupResponse fetch_standby_state() {
  return create_sql_caller()(make_request(&BackupRequest::mutable_read_standby_state));
}

void print_promotion(const StandbyState& state) {
  fmt::print(stderr, "The standby is promoted, with the commits up to {}\n",
             format_wall_time(state.position().wall_time()));
}

}  // namespace

void follow_archive(const BackupOptions& options) {
  const proto::BackupResponse stored = fetch_standby_state();
  if (stored.standby_state().is_promoted())
    throw std::runtime_error("the cluster has been promoted, and cannot follow an archive again");
  if (!stored.has_standby_state()) restore_backup(options, /*is_standby=*/true);
  print_promotion(ArchiveFollower(options, /*stops_at_end=*/false).apply_archive());
}

void promote_standby(const BackupOptions& options) {
  if (!fetch_standby_state().has_standby_state())
    throw std::runtime_error("the cluster is not a standby, or has not restored its base backup");
  ArchiveFollower(options, /*stops_at_end=*/true).apply_archive();
  RestoreSession("").run_with_retries([](SqlConnection& connection) {
    if (connection.fetch_value("SELECT pg_is_in_recovery()") == "t")
      connection.run_query("SELECT pg_promote()");
  });
  print_promotion(fetch_standby_state().standby_state());
}

}  // namespace tessera::backup
