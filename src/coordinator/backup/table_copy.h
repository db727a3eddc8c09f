#pragma once

#include "coordinator/backup/backup_messages.pb.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// Inserts the entry of a table that can store the rows of a backup's table as they are, without
// partitions, in the session's transaction and database. It has the columns, the distribution and
// the indexes, and depends on nothing but types. Throws 55000 if the database lacks the type of a
// column.
Task<> insert_table_copy(SessionContext& session,
                         const proto::BackupRequest::InsertTableCopy& request,
                         proto::BackupResponse& response);

}  // namespace tessera
