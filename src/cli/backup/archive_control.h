#pragma once

#include "coordinator/backup/backup_messages.pb.h"

// The commands of `tessera archive`, for the cluster that the PG* variables name. They throw
// std::runtime_error.
namespace tessera::backup {

// `settings` has the fields that the user chooses. Returns when the archive can be restored.
void start_archive(proto::ArchiveState settings);
void print_archive_status(bool is_json);
// First waits, for a limited time, until the archive has all earlier commits.
void stop_archive();

}  // namespace tessera::backup
