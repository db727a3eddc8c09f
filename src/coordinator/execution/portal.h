#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>

#include "coordinator/execution/statement_compiler.h"
#include "transaction/statement_driver.h"

namespace tessera {

class PortalNames;

// A parameter that is decoded with each plan, because the labels of its enum can have changed.
struct EnumParameter {
  size_t index = 0;
  std::string bytes;
  WireFormat format = WireFormat::kText;
};

// A value that is cast for each plan, because the attributes of its type can have changed.
struct CompositeParameter {
  size_t index = 0;
  Value value;
  TypeId type = TypeId::kNone;
};

// How the caller reads the rows of a query.
enum class PortalUse : uint8_t {
  // After a row limit, it can run other statements and then continue.
  kResumable,
  // It does not continue after its row limit.
  kFirstRows,
  // It keeps the rows that precede an error, so they are computed one at a time.
  kRowsUntilError,
};

// A statement with its parameters, and the state of its execution.
struct Portal {
  PreparedStatementPtr statement;
  Row parameters;
  std::vector<EnumParameter> enum_parameters;
  std::vector<CompositeParameter> composite_parameters{};
  // As in BindRequest.
  absl::InlinedVector<WireFormat, 16> result_formats;
  // A simple query sends RowDescription with its result.
  bool sends_description = false;
  bool has_started = false;
  // It is the source of a Cursor, or a named portal that a client reads with a row limit.
  bool is_cursor = false;
  PortalUse use = PortalUse::kResumable;
  // A rollback to a savepoint with this number or a lower one closes the portal.
  uint64_t savepoint_number = 0;
  // Set if `execution` does not use the transaction directly.
  std::unique_ptr<ShardDispatcher> dispatcher;
  // Not null while rows remain to be read.
  std::unique_ptr<StatementExecution> execution;
  // For a query that reads or locks rows after other statements have run: what it saw at its start.
  std::optional<StatementSnapshot> snapshot = std::nullopt;
  // For EXECUTE: what its arguments have seen, which the first attempt sees too. All
  // attempts do if the arguments can have written.
  std::optional<StatementSnapshot> argument_snapshot = std::nullopt;
  bool has_argument_effects = false;
  // For EXECUTE of a modification: SessionContext::unfinished_command_id after its arguments.
  // Unless that is 0, the modification continues that command, and so has only one attempt.
  uint32_t continued_command_id = 0;
  // Set if `snapshot` was acquired before the start: the session's settings at that time.
  std::unique_ptr<BindingSettings> binding_settings{};
  // Set for a plan with session calls once other statements can run before its end.
  std::shared_ptr<PortalNames> names{};
  // For EXPLAIN ANALYZE.
  PlanStatistics* statistics = nullptr;
  RetainedMemory parameter_memory{};
  // Set by charge_portal.
  std::unique_ptr<AccountCharge> account_charge{};
};

// Charges `account` for the plan and the parameters of `portal`. A cursor's or a named one
// `can_stay_open` beside any number of others, until its query ends. A call replaces the last one.
void charge_portal(Portal& portal, std::shared_ptr<MemoryAccount> account, bool can_stay_open);
// Call it when the query of `portal` has ended. It never throws.
void shrink_portal_charge(Portal& portal);

}  // namespace tessera
