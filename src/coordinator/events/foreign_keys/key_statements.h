#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/schema/catalog/descriptor_cache.h"
#include "sql/plan/plan.h"
#include "transaction/distributed_transaction.h"

namespace tessera {

class TargetLocks;
struct PreparedStatement;
struct SessionContext;

// Returns the columns of the primary key and then those of `key`, or all columns if `table` has no
// primary key.
std::vector<uint32_t> list_row_lookup_columns(const RelationDescriptor& table,
                                              const ForeignKey& key);

// The ordinary SQL statements that enforce one foreign key. Each handles thousands of values, which
// start with the key's columns.
class KeyStatements {
 public:
  // `key` belongs to `table`, and outlives this object. `value_types` are those of each value.
  KeyStatements(SessionContext& session, uint32_t table_oid, const ForeignKey& key,
                std::vector<DataType> value_types);

  // Locks the referenced row of each value FOR KEY SHARE, and returns the values that have none.
  Task<std::vector<Row>> lock_referenced_rows(std::span<const Row> values, IsolationLevel level);
  // Returns the plan of lock_referenced_rows for one value, with SKIP LOCKED. Returns null if it
  // would need several requests or newer descriptors.
  Task<std::shared_ptr<const StatementPlan>> plan_lock_attempt();
  // Returns a value that a committed row or one of this transaction references, or null.
  Task<const Row*> find_referenced_value(std::span<const Row> values,
                                         IsolationLevel level = IsolationLevel::kReadCommitted);
  // Returns a value that a row of the table has, where NULL equals NULL, or null.
  Task<const Row*> find_stored_value(std::span<const Row> values);
  // Whether a row that the transaction has written has `value`. With a NULL, any row counts.
  Task<bool> has_written_row(const Row& value);
  // Whether a row has had one of `values` without any write since before `command_id`.
  Task<bool> has_unchanged_row(std::span<const Row> values, uint32_t command_id);
  // Whether a row that `command_id` or a later command has written has `value`.
  Task<bool> has_row_written_since(const Row& value, uint32_t command_id);
  // Whether the table has such a row. The `value_types` are those of list_row_lookup_columns.
  Task<bool> has_row(const Row& lookup_values);
  // Runs CASCADE, SET NULL or SET DEFAULT. For an update, each value ends with the new columns.
  // With `has_old_snapshot`, throws 40001 if the action would miss a newer row.
  Task<> run_action(std::span<const Row> values, bool is_update, bool has_old_snapshot);
  // Throws 23503 if any row of the table violates the key.
  Task<> validate_table();

  // The errors (23503) for a value of the referencing and of the referenced table, which one of the
  // statements above has returned.
  [[nodiscard]] SqlError make_missing_row_error(const Row& value) const;
  [[nodiscard]] SqlError make_referenced_row_error(const Row& value) const;

  // Returns how many of `values` the first statement takes.
  [[nodiscard]] size_t get_chunk_size(std::span<const Row> values) const;

 private:
  enum class Kind : uint8_t {
    kLockReferenced,
    kFindReferencing,
    kFindStored,
    kFindRow,
    kLockReferencing,
    kDeleteAction,
    kUpdateAction,
    kValidate,
  };

  // How a statement receives its values.
  enum class Form : uint8_t {
    // One value, with a parameter for each column.
    kSingle,
    // An array for each column. A key with one column is compared with ANY, in one pass.
    kSet,
    // The same arrays as a table, which tells the index of each value that has a row.
    kJoin,
  };

  // Returns the indexes of the values that the statements return. `command_id` is as in
  // SystemStatement.
  Task<std::vector<size_t>> run_for_values(Kind kind, std::span<const Row> values,
                                           std::optional<IsolationLevel> level,
                                           std::optional<uint32_t> command_id = std::nullopt);
  Task<std::vector<Row>> run_statement(Kind kind, Form form, Row parameters,
                                       std::optional<IsolationLevel> level,
                                       std::optional<uint32_t> command_id = std::nullopt);
  // Implements SystemStatement::lock_plan. `compilation_count` includes the earlier attempts.
  Task<std::shared_ptr<PreparedStatement>> compile_and_lock(Kind kind, Form form,
                                                            TargetLocks& locks,
                                                            int& compilation_count);
  Task<> load_tables(bool bypasses_cache);
  // DDL since load_tables can have given the names in a statement to other tables or columns.
  [[nodiscard]] bool are_loaded_versions(std::span<const DescriptorPtr> relations) const;
  [[nodiscard]] std::string format_statement(Kind kind, Form form) const;
  [[nodiscard]] std::string format_action(bool is_update, Form form) const;
  [[nodiscard]] std::string format_validation() const;
  [[nodiscard]] std::string format_key_table() const;
  static std::string format_operand(size_t index, Form form);
  [[nodiscard]] std::string format_match(const RelationDescriptor& table,
                                         std::span<const uint32_t> columns, Form form,
                                         std::string_view comparison = "=") const;
  [[nodiscard]] TypeId get_referenced_type(size_t index) const;
  [[nodiscard]] std::string format_key(const RelationDescriptor& relation,
                                       std::span<const uint32_t> columns, const Row& value) const;

  SessionContext& session_;
  uint32_t table_oid_;
  const ForeignKey& key_;
  std::vector<DataType> value_types_;
  DescriptorPtr table_;
  DescriptorPtr referenced_table_;
};

}  // namespace tessera
