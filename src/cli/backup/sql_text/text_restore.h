#pragma once

#include "cli/backup/backup_options.h"

// Releases 0.2 to 0.8 saved backups as SQL scripts and COPY text. Both functions throw
// std::runtime_error.
namespace tessera::backup {

// Checks that the backup is complete, and the checksum of each of its files.
void verify_text_backup(const BackupOptions& options);

// Loads the verified backup into the cluster that the PG* variables name, which must have
// no roles or relations of its own.
void restore_text_backup(const BackupOptions& options);

}  // namespace tessera::backup
