#pragma once

#include <map>
#include <set>

#include "cli/backup/restore_session.h"
#include "cli/backup/restore_source.h"

namespace tessera::backup {

// A standby gets an index only once it is valid, and computes all entries itself. Removes the other
// indexes from the source's `entry`, and returns their OIDs.
std::set<uint32_t> remove_unfinished_indexes(RelationDescriptor& entry);

// What the replay knows of a standby's catalog.
struct StandbyTables {
  // By the OIDs of the database and the table. Their versions can differ from the catalog's.
  std::map<std::pair<uint32_t, uint32_t>, RelationDescriptor> tables;
  // The indexes that the source has, but whose entries the standby could not compute.
  std::set<RelationId> invalid_index_ids;
  FailureLog failures;
};

// Applies the net effect of `source`, whose use is kReplay, in the connection's transaction, and
// updates `standby.tables` for its commit. Returns false if it could not compute the entries of an
// index. The transaction must then be repeated, and leaves that index invalid.
bool replay_batch(SqlConnection& connection, const RestoreSource& source, uint32_t shard_count,
                  StandbyTables& standby);

}  // namespace tessera::backup
