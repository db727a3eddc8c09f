#pragma once

#include <algorithm>

#include "coordinator/execution/portal.h"
#include "coordinator/execution/row_sink.h"

namespace tessera {

inline RowSpoolPtr create_cursor_spool(SessionContext& session) {
  const SettingValues& settings = session.settings.get_values();
  return std::make_shared<RowSpool>(
      session.loop.spill_storage->create_file(create_spill_quota(settings.temp_file_limit)),
      settings.work_memory);
}

// Appends the rows of `source` to its cursor.
class CursorRowSink final : public RowSink {
 public:
  CursorRowSink(SessionContext& session, const Portal& source, Cursor& cursor)
      : session_(session), source_(source), cursor_(cursor) {}

  void start_attempt(const CompiledStatement& compiled) override {
    // DECLARE itself returns no rows.
    const auto& columns =
        compiled.returns_rows ? compiled.result_columns : compiled.plan->result_columns;
    const auto is_same_column = [](const ResultColumn& left, const ResultColumn& right) {
      return left.name == right.name && left.type == right.type;
    };
    if (source_.snapshot && !std::ranges::equal(cursor_.get_columns(), columns, is_same_column)) {
      throw SqlError(SqlState::kSerializationFailure,
                     "the cursor's result columns have changed since DECLARE");
    }
    cursor_.set_columns(columns);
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
