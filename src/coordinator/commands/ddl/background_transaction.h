#pragma once

#include <functional>
#include <string_view>

#include "coordinator/state/session_context.h"

namespace tessera {

// Runs `work` as the transaction of a new session. Returns its error, or null.
Task<std::unique_ptr<SqlError>> try_in_new_session(LoopContext& loop, uint32_t database_oid,
                                                   std::function<Task<>(SessionContext&)> work);

// The same outside any database, but it throws the error.
Task<> run_in_new_session(LoopContext& loop, std::function<Task<>(SessionContext&)> work);

// Repeats try_in_new_session with exponential backoff until it succeeds. `action` is a string
// literal for the log.
Task<> run_in_background(LoopContext& loop, uint32_t database_oid, std::string_view action,
                         std::function<Task<>(SessionContext&)> work);

// Calls that after the start of this process, and after each removal of a coordinator.
void run_after_departures(LoopContext& loop, std::string_view action,
                          Task<> (*work)(SessionContext&));
// Whether `map` shows that the process has been replaced or removed.
bool has_process_ended(const ClusterMap& map, NodeId node_id, uint64_t incarnation);

// Whether a transaction that has failed with `error` can succeed without a change of any data.
bool is_repeatable_failure(const SqlError& error);

// Locks `table` for a session of try_in_new_session that will act as its owner, and returns its
// current definition or null. Throws 55P03 soon, so that open DDL does not delay other tables.
Task<DescriptorPtr> lock_table_for_repair(SessionContext& session, const RelationDescriptor& table);

// Appends the entries of all databases to `entries`. Returns false if that has failed.
Task<bool> try_list_all_entries(LoopContext& loop, std::vector<DescriptorPtr>& entries);

}  // namespace tessera
