#include "coordinator/backup/archive_view.h"

#include <cmath>

#include "coordinator/backup/archive_state.h"
#include "coordinator/backup/standby_state.h"
#include "coordinator/state/session_context.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

SystemValue make_optional_time(uint64_t wall_time) {
  if (wall_time == 0) return {};
  return convert_unix_nanoseconds_to_timestamp(static_cast<int64_t>(wall_time));
}

double compute_lag_seconds(const SessionContext& session, uint64_t wall_time) {
  const uint64_t lag = std::max(session.loop.event_loop.get_wall_time(), wall_time) - wall_time;
  return std::round(static_cast<double>(lag) / 1e8) / 10;
}

Task<> write_archive_row(SessionContext& session, SystemRows& rows) {
  const bool is_superuser = (co_await session.access.load_rights()).is_superuser();
  const std::optional<proto::ArchiveState> state = co_await read_archive_state(session.loop);
  if (!state) co_return;
  const std::string& error = get_archive_error(*state);
  const char* phase = state->has_last_base() ? "running" : "starting";
  const uint64_t last_time = get_last_restorable_time(*state);
  rows.add_row({{"state", error.empty() ? phase : "failing"},
                {"encrypted", !state->location().encryption_key().empty()},
                {"first_restorable_time", make_optional_time(state->first_restorable_time())},
                {"last_restorable_time", make_optional_time(last_time)},
                {"last_base_backup_time", make_optional_time(state->last_base().wall_time())},
                {"gap_start_time", make_optional_time(state->gap_start_time())},
                {"gap_end_time", make_optional_time(state->gap_end_time())}});
  if (last_time != 0) rows.set_fields({{"lag_seconds", compute_lag_seconds(session, last_time)}});
  if (state->has_base_byte_count())
    rows.set_fields({{"running_base_backup_bytes", state->base_byte_count()}});
  if (is_superuser)
    rows.set_fields({{"url", state->location().url()}, {"error", make_optional_text(error)}});
}

Task<> write_standby_row(SessionContext& session, SystemRows& rows) {
  const std::optional<proto::StandbyState> state = co_await read_standby_state(session.loop);
  if (!state) co_return;
  const uint64_t time = state->position().wall_time();
  rows.add_row({{"state", state->is_promoted() ? "promoted" : "standby"},
                {"last_replayed_time", make_optional_time(time)}});
  if (!state->is_promoted()) rows.set_fields({{"lag_seconds", compute_lag_seconds(session, time)}});
}

}  // namespace

void add_archive_view(SystemTableList& list) {
  list.add_session_view(
      "tessera_archive",
      "state text, url text, encrypted bool, first_restorable_time timestamptz, "
      "last_restorable_time timestamptz, lag_seconds float8, last_base_backup_time timestamptz, "
      "running_base_backup_bytes int8, gap_start_time timestamptz, gap_end_time timestamptz, "
      "error text",
      write_archive_row);
}

void add_standby_view(SystemTableList& list) {
  list.add_session_view("tessera_standby",
                        "state text, last_replayed_time timestamptz, lag_seconds float8",
                        write_standby_row);
}

}  // namespace tessera
