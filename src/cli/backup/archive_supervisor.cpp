#include "cli/backup/archive_supervisor.h"

#include <spdlog/spdlog.h>

#include "cli/backup/archive_writer.h"
#include "common/metrics.h"
#include "coordinator/backup/archive_state.h"
#include "runtime/blocking_thread_pool.h"

namespace tessera::backup {
namespace {

constexpr Duration kArchivePollInterval = 500ms;
// The owner has missed this many writes of the state.
constexpr int kMaxUnchangedPollCount = 4;

void publish_archive_metrics(const proto::ArchiveState& state) {
  get_gauge("archive_last_restorable_time_seconds",
            "Unix time up to which the archive can be restored, or 0")
      .Set(static_cast<double>(get_last_restorable_time(state)) / 1e9);
  get_gauge("archive_last_gap_start_time_seconds",
            "Unix time at which the archive's last gap began, or 0")
      .Set(static_cast<double>(state.gap_start_time()) / 1e9);
  get_gauge("archive_is_failing", "1 if the archive's last attempt to store a file has failed")
      .Set(get_archive_error(state).empty() ? 0 : 1);
}

class ArchiveSupervisor {
 public:
  ArchiveSupervisor(ArchiveWriter::CallerFactory create_caller, const std::stop_token& stop_token)
      : create_caller_(std::move(create_caller)), send_request_(create_caller_(stop_token)) {}

  void poll_archive() {
    if (writer_ && !writer_->try_store_state(send_request_)) {
      spdlog::info("this coordinator no longer writes the archive");
      writer_.reset();
    }
    const proto::BackupResponse response =
        send_request_(make_request(&proto::BackupRequest::mutable_read_archive_state));
    const proto::ArchiveState& state = response.archive_state();
    publish_archive_metrics(state);
    unchanged_count_ =
        std::exchange(last_version_, state.version()) == state.version() ? unchanged_count_ + 1 : 0;
    if (!writer_ && response.has_archive_state() &&
        (state.owner_id() == 0 || unchanged_count_ >= kMaxUnchangedPollCount))
      try_take_over(state);
  }

 private:
  void try_take_over(proto::ArchiveState state) {
    proto::BackupRequest request;
    request.mutable_write_archive_state()->set_expected_owner_id(state.owner_id());
    state.set_owner_id(generate_random_id());
    state.set_version(state.version() + 1);
    *request.mutable_write_archive_state()->mutable_state() = state;
    if (!send_request_(request).is_applied()) return;
    spdlog::info(R"(this coordinator writes the archive "{}")", state.location().url());
    writer_.emplace(create_caller_, std::move(state));
  }

  const ArchiveWriter::CallerFactory create_caller_;
  const BackupCaller send_request_;
  uint64_t last_version_ = 0;
  int unchanged_count_ = 0;
  std::optional<ArchiveWriter> writer_;
};

void supervise_archive(const std::stop_token& stop_token, Runtime& runtime,
                       Coordinator& coordinator) try {
  set_current_thread_name("archive-watch");
  ArchiveSupervisor supervisor(
      std::bind_front(create_local_caller, std::ref(runtime), std::ref(coordinator)), stop_token);
  while (true) {
    sleep_unless_stopped(kArchivePollInterval, stop_token);
    try {
      supervisor.poll_archive();
    } catch (const SqlError& error) {
      spdlog::debug("could not access the state of the archive: {}", error.message);
    }
  }
} catch (const StopRequest&) {
  spdlog::debug("stopped watching the archive");
}

}  // namespace

std::jthread start_archive_supervisor(Runtime& runtime, Coordinator& coordinator) {
  return std::jthread(supervise_archive, std::ref(runtime), std::ref(coordinator));
}

}  // namespace tessera::backup
