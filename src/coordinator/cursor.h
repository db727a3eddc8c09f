#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/plan.h"
#include "sql/executor/row_batch.h"
#include "sql/parser/ast.h"

namespace tessera {

// The result of DECLARE. It is read completely by that statement, so it has one snapshot and holds
// nothing on the workers.
class Cursor {
 public:
  explicit Cursor(const ast::DeclareCursorStatement& declaration)
      : can_scroll_(declaration.can_scroll) {}

  // Removes all rows.
  void set_columns(std::vector<ResultColumn> columns);
  void append_rows(const RowBatch& batch);
  [[nodiscard]] const std::vector<ResultColumn>& get_columns() const { return columns_; }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

  // Moves the position, and returns the number of rows that FETCH gives. They are appended to
  // `rows` unless it is null. Throws 55000 for moving backward with NO SCROLL.
  uint64_t move_position(const ast::FetchStatement& fetch, std::vector<Row>* rows);

 private:
  bool can_scroll_;
  std::vector<ResultColumn> columns_;
  std::vector<Row> rows_;
  size_t byte_count_ = 0;
  // The one-based number of the current row: 0 before the first, and the count plus 1 after the
  // last.
  int64_t position_ = 0;
};

// The open cursors of one session.
class CursorTable {
 public:
  // Throws 42P03 if `name` is in use.
  void check_name_is_unused(std::string_view name) const;
  // `savepoint_number` is as in Portal.
  void add_cursor(const ast::DeclareCursorStatement& declaration, std::shared_ptr<Cursor> cursor,
                  uint64_t savepoint_number);
  [[nodiscard]] Cursor* find_cursor(std::string_view name) const;
  // Throws 34000.
  [[nodiscard]] Cursor& get_cursor(std::string_view name) const;
  // Throws 53200 if `cursor` and the open ones together hold more than a statement can.
  void check_memory_limit(const Cursor& cursor) const;

  void remove_cursor(std::string_view name) { entries_.erase(std::string(name)); }
  void remove_all_cursors() { entries_.clear(); }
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
};

}  // namespace tessera
