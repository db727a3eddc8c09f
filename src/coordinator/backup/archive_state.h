#pragma once

#include <optional>

#include "coordinator/backup/backup_messages.pb.h"
#include "coordinator/state/loop_context.h"

// The stored state of the cluster's archive, and its replication slot. Each function runs
// transactions of its own.
namespace tessera {

inline constexpr std::string_view kArchiveSlotPrefix = "tessera_archive_";

// Returns 0 if there is none.
inline uint64_t get_last_restorable_time(const proto::ArchiveState& state) {
  return state.has_last_base() ? state.position().wall_time() : state.gap_start_time();
}

// Returns an empty string unless the archive is failing.
inline const std::string& get_archive_error(const proto::ArchiveState& state) {
  return state.segment_error().empty() ? state.base_error() : state.segment_error();
}

Task<std::optional<proto::ArchiveState>> read_archive_state(LoopContext& loop);
// Returns false if the stored state does not match `request`.
Task<bool> write_archive_state(LoopContext& loop,
                               const proto::BackupRequest::WriteArchiveState& request);
Task<> delete_archive_state(LoopContext& loop);
// Drops the slots of archives that the state does not name, and advances the one that it names.
Task<> update_archive_slots(LoopContext& loop);

}  // namespace tessera
