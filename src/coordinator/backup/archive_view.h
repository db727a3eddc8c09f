#pragma once

#include "coordinator/introspection/system_catalogs/system_table.h"

namespace tessera {

// Adds tessera_archive, which has one row while an archive is running.
void add_archive_view(SystemTableList& list);
void add_standby_view(SystemTableList& list);

}  // namespace tessera
