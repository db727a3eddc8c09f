#pragma once

#include <utility>
#include <vector>

#include "coordinator/execution/compiled_statement.h"
#include "runtime/task.h"
#include "sql/plan/row_batch.h"

namespace tessera {

// Receives the result of one call of execute_statement. No method may run a statement.
class RowSink {
 public:
  virtual ~RowSink() = default;

  // Precedes each attempt. `compiled` stays valid during the attempt, and the next attempt can have
  // other result columns.
  virtual void start_attempt(const CompiledStatement& /*compiled*/) {}
  // Follows start_attempt if the column types of a dump's snapshot replace those of the plan.
  virtual void replace_columns(const std::vector<ResultColumn>& /*columns*/) {}
  // Takes the rows of `batch`, whose values it can move. `has_more` is false if no further rows
  // follow in this call. Returns false if it must suspend, and finish_rows must then follow.
  virtual bool try_write_rows(RowBatch& batch, bool has_more) = 0;
  virtual Task<> finish_rows(RowBatch& /*batch*/) { co_return; }
  // Follows the last row of a statement that has ended.
  virtual void finish_result() {}
  // Removes the rows of a failed attempt. Returns false if that is impossible.
  virtual bool try_discard_rows() { return false; }
};

class DiscardingRowSink final : public RowSink {
 public:
  bool try_write_rows(RowBatch& /*batch*/, bool /*has_more*/) override { return true; }
  bool try_discard_rows() override { return true; }
};

// For a result whose size the caller has bounded.
class CollectingRowSink final : public RowSink {
 public:
  bool try_write_rows(RowBatch& batch, bool /*has_more*/) override {
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      rows_.emplace_back(std::move_iterator(row.begin()), std::move_iterator(row.end()));
    }
    return true;
  }
  bool try_discard_rows() override {
    rows_.clear();
    return true;
  }
  std::vector<Row> take_rows() { return std::exchange(rows_, {}); }

 private:
  std::vector<Row> rows_;
};

}  // namespace tessera
