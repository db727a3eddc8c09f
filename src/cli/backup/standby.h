#pragma once

#include "cli/backup/backup_options.h"

// Both functions use the cluster that the PG* variables name, and throw std::runtime_error.
namespace tessera::backup {

// Makes a new cluster a standby of the archive, and applies the archive to a standby until that is
// promoted. It outlasts failures of the cluster and of the location.
void follow_archive(const BackupOptions& options);

// Applies the rest of the archive to a standby, and then promotes it.
void promote_standby(const BackupOptions& options);

}  // namespace tessera::backup
