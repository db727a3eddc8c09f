#pragma once

#include "cli/sql_connection.h"

// The scripts of a backup. `connection` has a transaction at the backup's snapshot.
namespace tessera::backup {

// Omits the bootstrap user, who exists in every cluster, and whose password is not in the catalog.
std::string dump_roles(SqlConnection& connection);
// Returns the properties and the schema of the connection's database.
std::string dump_database(SqlConnection& connection, const std::string& snapshot_id);
// The values are at least those that the snapshot's rows have used.
std::string dump_sequence_values(SqlConnection& connection);

}  // namespace tessera::backup
