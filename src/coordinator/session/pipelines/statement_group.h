#pragma once

#include <list>
#include <memory>
#include <optional>
#include <span>

#include "coordinator/session/portal_table.h"
#include "coordinator/state/session_context.h"

// Consecutive statements of a pipeline send their requests together if their results cannot depend
// on their order (docs/internals/transactions.md).
namespace tessera {

// The statements of a group have the same kind.
enum class GroupKind : uint8_t {
  // Queries of one shard. They share a snapshot.
  kRead,
  // INSERT ... VALUES.
  kInsert,
  // UPDATE or DELETE of one row by its key. Each member has another shard.
  kKeyedWrite,
};

// A smaller group saves too little, because reads need a round for their snapshot.
inline constexpr size_t kMinGroupSize = 4;

// Returns nothing if the statement must run alone. Otherwise it has passed the checks of
// execute_statement.
std::optional<GroupKind> find_group_kind(SessionContext& session, const StatementCompiler& compiler,
                                         const Portal& portal);

using GroupExecutions = std::list<std::unique_ptr<StatementExecution>>;

// Starts a prefix of `portals`, which have `kind`, and returns its executions. Only they may run in
// the transaction until they have ended. If the prefix is empty, nothing has had an effect.
Task<GroupExecutions> start_statement_group(SessionContext& session, GroupKind kind,
                                            std::span<const std::shared_ptr<Portal>> portals);

}  // namespace tessera
