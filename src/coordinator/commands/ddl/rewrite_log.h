#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/commands/ddl/table_storage.h"

// A rewrite moves all rows of a table to a new relation, so a shard that loses its commit in an
// abandonment would lose rows of any age. Each rewrite therefore records on several shards how to
// repeat it. A shard that has the record has the commit.
namespace tessera {

struct RewriteRecord {
  RelationDescriptor source;
  RelationDescriptor target;
  ColumnValues new_values;
  // The session's settings on which the conversions can depend.
  std::map<std::string, std::string> settings;
};

// Records, in the session's transaction, the rewrite of `source` to `target`. Does nothing if rows
// can change their shard, or if the table is temporary or new.
Task<> record_rewrite(SessionContext& session, const RelationDescriptor& source,
                      const RelationDescriptor& target, const ColumnValues& new_values);

// Returns the recorded rewrites of `table`, in any order.
Task<std::vector<RewriteRecord>> list_rewrites(SessionContext& session,
                                               const RelationDescriptor& table);

}  // namespace tessera
