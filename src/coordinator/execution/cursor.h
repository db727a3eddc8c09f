#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/memory_account.h"
#include "sql/executor/spill/row_spool.h"
#include "sql/executor/statement_execution.h"
#include "sql/parser/ast.h"
#include "types/record_type_scope.h"

namespace tessera {

struct Portal;

// The rows of DECLARE that have been read from its query so far, and a position in them.
class Cursor {
 public:
  Cursor(const ast::DeclareCursorStatement& declaration, RowSpoolPtr rows,
         std::shared_ptr<MemoryAccount> account)
      : can_scroll_(declaration.can_scroll), rows_(std::move(rows)), charge_(std::move(account)) {}

  void set_columns(std::vector<ResultColumn> columns);
  void append_rows(const RowBatch& batch);
  [[nodiscard]] const std::vector<ResultColumn>& get_columns() const { return columns_; }
  [[nodiscard]] RowSpool& get_rows() const { return *rows_; }

  // Returns how many more rows must be appended before move_position, unless the query has ended.
  // The result can be kNoRowLimit.
  [[nodiscard]] size_t count_missing_rows(const ast::FetchStatement& fetch) const;
  // Moves the position, and returns the rows that FETCH gives, whose count is known at once. Throws
  // 55000 for moving backward with NO SCROLL.
  std::unique_ptr<StatementExecution> move_position(const ast::FetchStatement& fetch);

  // The suspended query, or null once it has ended.
  std::shared_ptr<Portal> source;
  bool has_failed = false;
  // The error of the row that follows the last one, if the query was read ahead of FETCH.
  std::optional<SqlError> postponed_error;
  // A dump reads the enum labels of its snapshot instead of the current ones.
  bool uses_snapshot_types = false;
  // A function in its query can name the cursor.
  bool is_running = false;
  // The memory of the rows, once a CursorTable has the cursor.
  std::optional<AccountCharge> row_charge;

 private:
  bool can_scroll_;
  std::vector<ResultColumn> columns_;
  RecordTypeReferences record_types_;
  RowSpoolPtr rows_;
  std::shared_ptr<SpoolReader> reader_ = std::make_shared<SpoolReader>(rows_);
  // The one-based number of the current row: 0 before the first, and the count plus 1 after the
  // last.
  int64_t position_ = 0;
  AccountCharge charge_;
};

// The open cursors of one session.
class CursorTable {
 public:
  // Throws 42P03 if `name` is in use.
  void check_name_is_unused(std::string_view name) const;
  // `savepoint_number` is as in Portal.
  void add_cursor(const ast::DeclareCursorStatement& declaration, std::shared_ptr<Cursor> cursor,
                  uint64_t savepoint_number);
  void attach_to_savepoint(const std::string& name, uint64_t savepoint_number) {
    entries_.at(name).savepoint_number = savepoint_number;
  }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] Cursor* find_cursor(std::string_view name) const;
  [[nodiscard]] std::vector<std::shared_ptr<Cursor>> list_cursors() const;
  // Returns a WITH HOLD cursor whose query has not ended, or null.
  [[nodiscard]] std::shared_ptr<Cursor> find_unread_holdable_cursor() const;
  // Throws 34000.
  [[nodiscard]] Cursor& get_cursor(std::string_view name) const;
  // Moves the rows of `cursor` to its file if it and the others hold more than `work_memory` or
  // 1 MiB.
  Task<> enforce_budget(Cursor& cursor, size_t work_memory) const;

  void remove_cursor(std::string_view name) { entries_.erase(std::string(name)); }
  // Both throw 24000 for a cursor that is running, and the first 34000 like get_cursor.
  void close_cursor(std::string_view name);
  void remove_all_cursors() {
    while (!is_empty()) close_cursor(entries_.begin()->first);
  }
  // These two keep the WITH HOLD cursors of committed transactions.
  void remove_cursors_since(uint64_t savepoint_number);
  void end_transaction(bool is_committed);

 private:
  struct Entry {
    std::shared_ptr<Cursor> cursor;
    uint64_t savepoint_number = 0;
    bool is_holdable = false;
    bool is_committed = false;
  };

  std::map<std::string, Entry, std::less<>> entries_;
  // Only adds up the rows of `entries_`.
  std::shared_ptr<MemoryAccount> row_account_ = std::make_shared<MemoryAccount>(nullptr);
};

}  // namespace tessera
