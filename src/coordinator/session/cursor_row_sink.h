#pragma once

#include <algorithm>

#include "coordinator/execution/portal.h"
#include "coordinator/execution/row_sink.h"

namespace tessera {

// Appends the rows of `source`, the query of DECLARE, to its cursor.
class CursorRowSink final : public RowSink {
 public:
  CursorRowSink(SessionContext& session, const Portal& source, Cursor& cursor)
      : session_(session), source_(source), cursor_(cursor) {}

  void start_attempt(const CompiledStatement& compiled) override {
    const auto is_same_column = [](const ResultColumn& left, const ResultColumn& right) {
      return left.name == right.name && left.type == right.type;
    };
    if (source_.snapshot &&
        !std::ranges::equal(cursor_.get_columns(), compiled.plan->result_columns, is_same_column)) {
      throw SqlError(SqlState::kSerializationFailure,
                     "the cursor's result columns have changed since DECLARE");
    }
    cursor_.set_columns(compiled.plan->result_columns);
  }
  void replace_columns(const std::vector<ResultColumn>& columns) override {
    cursor_.set_columns(columns);
  }
  bool try_write_rows(RowBatch& batch, bool /*has_more*/) override {
    if (batch.get_row_count() > 0) cursor_.append_rows(batch);
    return false;
  }
  Task<> finish_rows(RowBatch& /*batch*/) override {
    return session_.cursors.enforce_budget(cursor_, session_.settings.get_values().work_memory);
  }

 private:
  SessionContext& session_;
  const Portal& source_;
  Cursor& cursor_;
};

}  // namespace tessera
