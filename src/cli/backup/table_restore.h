#pragma once

#include "cli/backup/backup_options.h"

namespace tessera::backup {

// Creates the table `new_name` with the rows that the table `name` has in a backup or an archive,
// in one transaction. Both are SQL names in the database that the PG* variables name. The default
// schemas are "public" and that of `name`. Throws std::runtime_error.
void restore_table(const BackupOptions& options, const std::string& name,
                   const std::string& new_name);

}  // namespace tessera::backup
