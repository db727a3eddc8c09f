#include "coordinator/events/foreign_keys/enforcement.h"

#include <algorithm>

#include "coordinator/events/foreign_keys/key_definition.h"
#include "coordinator/events/foreign_keys/key_statements.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/state/session_context.h"
#include "coordinator/state/session_identity.h"
#include "runtime/task_group.h"
#include "sql/executor/dml/pending_keys.h"
#include "types/comparison.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using Kind = ReferenceChange::Kind;

// Beyond that many values, one statement for all of them saves more CPU time than it adds latency.
constexpr size_t kMaxConcurrentCheckCount = 32;

// Makes each set of a change its `values` in turn, the oldest one first.
class ValueSetReader {
 public:
  explicit ValueSetReader(ReferenceChange& change)
      : change_(change),
        blocks_(std::exchange(change.spilled_values, {})),
        newest_values_(std::exchange(change.values, {})) {}

  // Returns false if no set is left.
  Task<bool> load_next_set() {
    if (next_index_ < blocks_.size()) {
      change_.values = co_await read_values(blocks_[next_index_++]);
    } else {
      change_.values = std::exchange(newest_values_, {});
    }
    co_return !change_.values.empty();
  }

 private:
  ReferenceChange& change_;
  std::vector<SpilledBlock> blocks_;
  size_t next_index_ = 0;
  ReferenceChange::Values newest_values_;
};

// Runs a plan of KeyStatements::plan_lock_attempt, and counts its row.
Task<> count_locked_row(SessionTransaction& transaction, std::shared_ptr<const StatementPlan> plan,
                        Row value, size_t& locked_count) {
  const auto execution = transaction.start_execution(std::move(plan), std::move(value),
                                                     transaction.get_distributed_transaction(),
                                                     /*allows_whole_statement=*/false);
  try {
    if (!(co_await read_all_rows(*execution)).empty()) ++locked_count;
  } catch (const SqlError& error) {
    // SKIP LOCKED waits for a speculating transaction. The ordinary check repeats a failed wait.
    if (error.sqlstate != SqlState::kStalePlan && error.sqlstate != SqlState::kDeadlockDetected &&
        error.cause != ErrorCause::kSpeculativeLock)
      throw;
  }
}

KeyStatements create_statements(SessionContext& session, const ReferenceChange& change) {
  const ForeignKey& key = change.get_key();
  std::vector<DataType> types;
  for (int copy_count = change.kind == Kind::kReferencedUpdate ? 2 : 1; copy_count > 0;
       --copy_count) {
    for (const uint32_t index :
         change.kind == Kind::kReferencingWrite ? key.columns : key.referenced_columns) {
      types.push_back(change.relation->columns[index].type);
    }
  }
  return {session, get_referencing_table_oid(change), key, std::move(types)};
}

Task<std::vector<Row>> decode_values(SessionContext& session, const ReferenceChange& change) {
  std::vector<Row> values;
  values.reserve(change.values.size());
  for (const auto& [value, position] : change.values) {
    values.push_back(decode_row(value));
    if (values.size() % kBatchRowCount == 0) co_await session.transaction.yield_thread();
  }
  co_return values;
}

uint64_t get_position(const ReferenceChange& change, const Row& value) {
  std::string encoded;
  encode_row(value, encoded);
  return change.values.at(encoded);
}

// Orders some of the values of `change` by their positions.
void sort_by_position(const ReferenceChange& change, std::vector<Row>& values) {
  std::vector<std::pair<uint64_t, Row>> entries;
  entries.reserve(values.size());
  for (Row& value : values) {
    const uint64_t position = get_position(change, value);
    entries.emplace_back(position, std::move(value));
  }
  std::ranges::sort(entries, {}, &std::pair<uint64_t, Row>::first);
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = std::move(entries[index].second);
}

// Orders updates of referenced rows so that each one frees its old key before another takes it. A
// later statement of a cascade would otherwise move the same referencing rows again.
std::vector<Row> order_updates(std::vector<Row> updates, const ForeignKey& key) {
  const auto encode_half = [&](const Row& update, size_t half_index) {
    std::string encoded;
    encode_row(std::span(update).subspan(half_index * key.columns.size(), key.columns.size()),
               encoded);
    return encoded;
  };
  std::map<std::string, size_t> remaining;
  for (size_t index = 0; index < updates.size(); ++index)
    remaining[encode_half(updates[index], 0)] = index;
  std::vector<Row> ordered;
  while (!remaining.empty()) {
    const std::string first_key = remaining.begin()->first;
    const auto chain_start = std::ssize(ordered);
    for (auto next = remaining.begin(); next != remaining.end();) {
      ordered.push_back(std::move(updates[next->second]));
      remaining.erase(next);
      const std::string new_key = encode_half(ordered.back(), 1);
      if (new_key == first_key) {
        throw SqlError(
            SqlState::kFeatureNotSupported,
            R"(exchanging keys while cascading {} updates through "{}" is not supported)",
            updates.size(), key.name);
      }
      next = remaining.find(new_key);
    }
    std::reverse(ordered.begin() + chain_start, ordered.end());
  }
  return ordered;
}

// The lock keeps the result valid, so SERIALIZABLE need not validate the read of a referenced row.
IsolationLevel get_check_level(const SessionContext& session) {
  return session.transaction.is_repeatable_read() ? IsolationLevel::kRepeatableRead
                                                  : IsolationLevel::kReadCommitted;
}

// Whether both are for the same deleted rows, and for keys of the same referencing table.
bool are_parallel_deletions(const ReferenceChange& left, const ReferenceChange& right) {
  return left.kind == Kind::kReferencedDelete && right.kind == left.kind &&
         left.relation->oid == right.relation->oid &&
         get_referencing_table_oid(left) == get_referencing_table_oid(right) &&
         left.get_key().referenced_columns == right.get_key().referenced_columns &&
         left.values == right.values && left.spilled_values == right.spilled_values;
}

// Returns one of `values`, which have no referenced row, that the transaction has left in a row.
Task<const Row*> find_unreferenced_value(KeyStatements& statements, const ForeignKey& key,
                                         std::span<const Row> values) {
  // The error names the first value if possible.
  const Row* stored_value = co_await statements.find_stored_value(values.first(1));
  if (stored_value == nullptr)
    stored_value = co_await statements.find_stored_value(values.subspan(1));
  if (stored_value == nullptr || key.is_validated) co_return stored_value;
  // The key exempts rows that are older than itself.
  for (const Row& value : values) {
    if (co_await statements.has_written_row(value)) co_return &value;
  }
  co_return nullptr;
}

}  // namespace

bool is_key_check(const ReferenceChange& change) {
  const ReferentialAction action = get_referential_action(change);
  return action == ReferentialAction::kRestrict || action == ReferentialAction::kNoAction;
}

uint32_t get_referencing_table_oid(const ReferenceChange& change) {
  const RelationDescriptor& relation = *change.relation;
  if (change.kind == Kind::kReferencingWrite)
    return relation.get_declaring_oid(change.get_key().partition_oid);
  return relation.referencing_keys[change.key_index].table_oid;
}

ReferentialAction get_referential_action(const ReferenceChange& change) {
  if (change.kind == Kind::kReferencingWrite) return ReferentialAction::kNoAction;
  return change.kind == Kind::kReferencedUpdate ? change.get_key().on_update
                                                : change.get_key().on_delete;
}

Task<> ForeignKeyEnforcer::enforce_changes(std::vector<ReferenceChange> changes,
                                           bool can_be_outdated) {
  can_be_outdated_ = can_be_outdated;
  // PostgreSQL's order: the tables by their first change, and the keys to a table before its own,
  // each in order of creation.
  std::map<uint32_t, size_t> table_ranks;
  for (const ReferenceChange& change : changes)
    table_ranks.try_emplace(change.relation->oid, table_ranks.size());
  std::ranges::sort(changes, {}, [&](const ReferenceChange& change) {
    return std::tuple(table_ranks.at(change.relation->oid), change.kind == Kind::kReferencingWrite,
                      change.key_index, change.kind);
  });
  std::ranges::move(changes, std::back_inserter(queued_changes_));
  if (queued_changes_.size() > 1 || queued_changes_.front().values.size() > 1)
    co_await try_concurrent_checks();
  while (!queued_changes_.empty() &&
         (!first_violation_ || queued_changes_.front().kind == Kind::kReferencingWrite))
    co_await enforce_first_changes();
  if (first_violation_) throw SqlError(first_violation_->error);
}

Task<bool> ForeignKeyEnforcer::try_check(ReferenceChange& change) {
  if (!is_key_check(change)) co_return false;
  bool is_passed = true;
  // Each set is read, because a check also takes the locks of relocated rows.
  for (ValueSetReader reader(change); co_await reader.load_next_set();) {
    if (co_await find_violation(change)) is_passed = false;
  }
  co_return is_passed;
}

// The checks never wait, and a failure releases their locks. So a statement still waits for the
// referenced rows in PostgreSQL's order, and has no further deadlocks.
Task<> ForeignKeyEnforcer::try_concurrent_checks() {
  std::vector<std::pair<std::shared_ptr<const StatementPlan>, Row>> checks;
  size_t change_count = 0;
  for (const ReferenceChange& change : queued_changes_) {
    if (change.kind != Kind::kReferencingWrite ||
        checks.size() + change.values.size() > kMaxConcurrentCheckCount ||
        !change.spilled_values.empty())
      break;
    KeyStatements statements = create_statements(session_, change);
    const auto plan = co_await statements.plan_lock_attempt();
    if (!plan) break;
    for (const auto& [value, position] : change.values)
      checks.emplace_back(plan, decode_row(value));
    ++change_count;
  }
  if (checks.size() < 2) co_return;
  SessionTransaction& transaction = session_.transaction;
  DistributedTransaction& distributed = transaction.get_distributed_transaction();
  const uint32_t savepoint_id = distributed.get_savepoint_id();
  transaction.begin_statement(/*is_last_statement=*/false, get_check_level(session_));
  size_t found_count = 0;
  TaskGroup tasks(session_.loop.event_loop);
  for (auto& [plan, value] : checks)
    tasks.start_task(count_locked_row(transaction, plan, std::move(value), found_count));
  co_await tasks.wait_for_tasks();
  if (found_count == checks.size()) {
    for (; change_count > 0; --change_count) queued_changes_.pop_front();
  } else if (!co_await distributed.try_undo_statement(savepoint_id,
                                                      UndoReason::kDiscardedAttempt)) {
    throw SqlError(SqlState::kInternalError, "could not undo {} foreign key checks", checks.size());
  }
}

Task<> ForeignKeyEnforcer::enforce_first_changes() {
  std::vector<ReferenceChange> group;
  group.push_back(std::move(queued_changes_.front()));
  queued_changes_.pop_front();
  const auto is_in_group = [&](const ReferenceChange& change) {
    return are_parallel_deletions(group.front(), change);
  };
  const auto has_change = [&](const auto& predicate) {
    return predicate(group.front()) ||
           std::ranges::any_of(queued_changes_, [&](const ReferenceChange& change) {
             return predicate(change) && is_in_group(change);
           });
  };
  if (!has_change(is_key_check) || !has_change([](const ReferenceChange& change) {
        return get_referential_action(change) == ReferentialAction::kCascade;
      })) {
    co_return co_await enforce_change(std::move(group.front()));
  }
  std::vector<ReferenceChange> others;
  std::ranges::copy_if(queued_changes_, std::back_inserter(others), is_in_group);
  std::erase_if(queued_changes_, is_in_group);
  std::ranges::move(others, std::back_inserter(group));
  ReferenceChange deletion = group.front();
  for (ReferenceChange& change : group) {
    change.values.clear();
    change.spilled_values.clear();
  }
  for (ValueSetReader reader(deletion); co_await reader.load_next_set();) {
    std::vector<Row> values = co_await decode_values(session_, deletion);
    std::ranges::sort(values, [](const Row& left, const Row& right) {
      return std::ranges::lexicographical_compare(
          left, right,
          [](const Value& one, const Value& other) { return compare_values(one, other) < 0; });
    });
    co_await enforce_in_row_order(group, values);
  }
}

// PostgreSQL runs all keys for one row before the next row. That matters only while a check would
// still find a row, so other ranges of values run as one batch.
Task<> ForeignKeyEnforcer::enforce_in_row_order(std::span<const ReferenceChange> changes,
                                                std::span<const Row> values) {
  for (const ReferenceChange& change : changes) {
    if (values.size() == 1 || !is_key_check(change)) continue;
    KeyStatements statements = create_statements(session_, change);
    if (co_await statements.find_referenced_value(values) == nullptr) continue;
    co_await enforce_in_row_order(changes, values.first(values.size() / 2));
    co_return co_await enforce_in_row_order(changes, values.subspan(values.size() / 2));
  }
  for (ReferenceChange change : changes) {
    for (const Row& value : values) {
      std::string encoded;
      encode_row(value, encoded);
      change.values.emplace(std::move(encoded), 0);
    }
    co_await enforce_change(std::move(change));
  }
}

Task<> ForeignKeyEnforcer::enforce_change(ReferenceChange change) {
  for (ValueSetReader reader(change); co_await reader.load_next_set();) {
    if (!is_key_check(change)) {
      co_await run_action(change, get_referential_action(change));
      continue;
    }
    if (first_violation_) {
      absl::erase_if(change.values,
                     [&](const auto& entry) { return entry.second >= first_violation_->position; });
    }
    if (!change.values.empty()) co_await run_check(change);
  }
}

Task<> ForeignKeyEnforcer::run_action(const ReferenceChange& change, ReferentialAction action) {
  can_be_outdated_ = true;
  KeyStatements statements = create_statements(session_, change);
  std::vector<Row> values = co_await decode_values(session_, change);
  const bool is_update = change.kind == Kind::kReferencedUpdate;
  if (is_update && action == ReferentialAction::kCascade &&
      values.size() > statements.get_chunk_size(values)) {
    values = order_updates(std::move(values), change.get_key());
  }
  const bool deletes_rows = !is_update && action == ReferentialAction::kCascade;
  co_await authorize_referential_action(session_, get_referencing_table_oid(change),
                                        deletes_rows ? kDeletePrivilege : kUpdatePrivilege);
  Task<> task = statements.run_action(values, is_update, session_.transaction.is_repeatable_read());
  // A cascade counts as a trigger.
  ++session_.statement->trigger_depth;
  co_await run_as_owner(session_, get_referencing_table_oid(change), std::move(task));
  --session_.statement->trigger_depth;
  if (action != ReferentialAction::kSetDefault) co_return;
  // The default can be the value that has gone, and an update to the same value is not checked.
  co_await run_check(change);
}

Task<> ForeignKeyEnforcer::run_check(const ReferenceChange& change) {
  std::unique_ptr<Violation> violation = co_await find_violation(change);
  if (!violation) co_return;
  if (change.kind != Kind::kReferencingWrite) throw SqlError(violation->error);
  first_violation_ = std::move(violation);
}

Task<bool> ForeignKeyEnforcer::has_replaced_rows(const ReferenceChange& change,
                                                 std::span<const Row> values) {
  if (replaced_values_ == nullptr) co_return false;
  const RelationDescriptor& table = *change.relation;
  const std::vector<uint32_t> lookup_columns = list_row_lookup_columns(table, change.get_key());
  if (session_.catalog.has_changed_entry(table)) {
    // DDL after the write can have replaced the storage or the columns that identify a row.
    const DescriptorPtr current = co_await session_.catalog.find_object(table.oid);
    if (!current || current->id != table.id ||
        list_row_lookup_columns(*current, change.get_key()) != lookup_columns)
      co_return false;
  }
  if (const uint32_t command_id = replaced_values_->command_id; command_id != 0) {
    KeyStatements statements = create_statements(session_, change);
    if (!co_await statements.has_unchanged_row(values, command_id)) co_return true;
  }
  if (replaced_values_->row.empty()) co_return false;
  std::vector<DataType> types;
  Row lookup_values;
  for (const uint32_t index : lookup_columns) {
    types.push_back(table.columns[index].type);
    lookup_values.push_back(replaced_values_->row[index]);
  }
  KeyStatements row_statements(session_, table.oid, change.get_key(), std::move(types));
  if (co_await row_statements.has_row(lookup_values)) co_return false;
  const uint32_t first_command_id = replaced_values_->first_event_command_id;
  if (first_command_id == 0) co_return true;
  // An UPDATE can have changed the row's identity. If it keeps the value, it has no check here,
  // whereas PostgreSQL checks each update of a row that the transaction has written.
  KeyStatements statements = create_statements(session_, change);
  co_return !co_await statements.has_row_written_since(values.front(), first_command_id);
}

Task<std::unique_ptr<ForeignKeyEnforcer::Violation>> ForeignKeyEnforcer::find_violation(
    const ReferenceChange& change) {
  KeyStatements statements = create_statements(session_, change);
  std::vector<Row> values = co_await decode_values(session_, change);
  // No lock protects the reason for a violation, so the read is repeated for the read set.
  const bool is_serializable =
      session_.transaction.get_isolation_level() == IsolationLevel::kSerializable;
  if (change.kind == Kind::kReferencingWrite) {
    values = co_await statements.lock_referenced_rows(values, get_check_level(session_));
    std::erase_if(values, [&](const Row& value) {
      return get_position(change, value) == ReferenceChange::kRelocatedPosition;
    });
    if (values.empty()) co_return nullptr;
    if (co_await has_replaced_rows(change, values)) {
      replaced_values_->changes.push_back(change);
      co_return nullptr;
    }
    if (is_serializable)
      co_await statements.lock_referenced_rows(values, IsolationLevel::kSerializable);
    sort_by_position(change, values);
    const Row* value = can_be_outdated_
                           ? co_await find_unreferenced_value(statements, change.get_key(), values)
                           : values.data();
    if (value == nullptr) co_return nullptr;
    co_return std::make_unique<Violation>(statements.make_missing_row_error(*value),
                                          get_position(change, *value));
  }
  // ROLLBACK TO can release the locks that keep a passing check valid.
  if (is_serializable && session_.transaction.has_savepoint())
    co_await statements.find_referenced_value(values, IsolationLevel::kSerializable);
  const Row* value = co_await statements.find_referenced_value(values);
  if (value != nullptr && get_referential_action(change) != ReferentialAction::kRestrict) {
    // Another row can have taken the key.
    values = co_await statements.lock_referenced_rows(values, IsolationLevel::kReadCommitted);
    value = co_await statements.find_referenced_value(values);
  }
  if (value == nullptr) co_return nullptr;
  if (is_serializable)
    co_await statements.find_referenced_value({value, 1}, IsolationLevel::kSerializable);
  co_return std::make_unique<Violation>(statements.make_referenced_row_error(*value));
}

}  // namespace tessera
