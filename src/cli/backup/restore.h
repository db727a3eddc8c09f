#pragma once

#include "cli/backup/backup_options.h"

// Both functions take a backup or an archive, and throw std::runtime_error.
namespace tessera::backup {

// Checks every file that restore_backup would read.
void verify_backup(const BackupOptions& options);

// Does that too, and then fills the new cluster that the PG* variables name. After an
// interruption, another call continues. With `is_standby`, the cluster then refuses writes, and
// follow_archive can continue from the restored point.
void restore_backup(const BackupOptions& options, bool is_standby = false);

}  // namespace tessera::backup
