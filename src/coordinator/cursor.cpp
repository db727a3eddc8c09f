#include "coordinator/cursor.h"

#include <algorithm>

#include "sql/executor/execution_context.h"
#include "sql/executor/statement_execution.h"

namespace tessera {

void Cursor::set_columns(std::vector<ResultColumn> columns) {
  columns_ = std::move(columns);
  rows_.clear();
  byte_count_ = 0;
}

void Cursor::append_rows(const RowBatch& batch) {
  for (size_t index = 0; index < batch.get_row_count(); ++index) {
    const std::span<const Value> row = batch.get_row(index);
    rows_.emplace_back(row.begin(), row.end());
    byte_count_ += sizeof(Row) + get_row_memory_size(row);
  }
}

uint64_t Cursor::move_position(const ast::FetchStatement& fetch, std::vector<Row>* rows) {
  using enum ast::FetchStatement::Kind;
  const int64_t end = std::ssize(rows_) + 1;
  const int64_t count = std::clamp(fetch.count, -end, end);
  const int64_t origin = fetch.kind != kAbsolute ? position_ : count < 0 ? end : 0;
  const int64_t target = std::clamp<int64_t>(origin + count, 0, end);
  const bool repeats_row = target == position_ && target > 0 && target < end &&
                           (!fetch.is_move || fetch.kind == kAbsolute);
  if (!can_scroll_ && (count < 0 || target < position_ || repeats_row)) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, "cursor can only scan forward")
        .with_hint("Declare it with SCROLL option to enable backward scan.");
  }
  const int64_t step = count < 0 ? -1 : 1;
  const int64_t start = fetch.kind == kScan && count != 0 ? position_ + step : target;
  const int64_t first = std::max<int64_t>(step > 0 ? start : target, 1);
  const int64_t last = std::min(step > 0 ? target : start, end - 1);
  position_ = target;
  for (int64_t offset = 0; rows != nullptr && offset <= last - first; ++offset) {
    rows->push_back(rows_[(step > 0 ? first + offset : last - offset) - 1]);
  }
  return std::max<int64_t>(last - first + 1, 0);
}

void CursorTable::check_name_is_unused(std::string_view name) const {
  if (!entries_.contains(name)) return;
  throw SqlError(SqlState::kDuplicateCursor, R"(cursor "{}" already exists)", name);
}

void CursorTable::add_cursor(const ast::DeclareCursorStatement& declaration,
                             std::shared_ptr<Cursor> cursor, uint64_t savepoint_number) {
  entries_[declaration.name] = {std::move(cursor), savepoint_number, declaration.is_holdable};
}

Cursor* CursorTable::find_cursor(std::string_view name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : entry->second.cursor.get();
}

Cursor& CursorTable::get_cursor(std::string_view name) const {
  if (Cursor* cursor = find_cursor(name)) return *cursor;
  throw SqlError(SqlState::kInvalidCursorName, R"(cursor "{}" does not exist)", name);
}

void CursorTable::check_memory_limit(const Cursor& cursor) const {
  size_t byte_count = cursor.get_byte_count();
  for (const auto& [name, entry] : entries_) byte_count += entry.cursor->get_byte_count();
  if (byte_count <= kDefaultStatementMemoryLimit) return;
  throw SqlError(SqlState::kOutOfMemory, "out of memory")
      .with_detail(fmt::format("The session's cursors hold more than {} bytes of rows.",
                               kDefaultStatementMemoryLimit))
      .with_hint("Use COPY TO, or the row limit of the protocol's Execute message.");
}

void CursorTable::remove_cursors_since(uint64_t savepoint_number) {
  std::erase_if(entries_, [&](const auto& entry) {
    return !entry.second.is_committed && entry.second.savepoint_number >= savepoint_number;
  });
}

void CursorTable::end_transaction(bool is_committed) {
  for (auto& [name, entry] : entries_) entry.is_committed |= is_committed && entry.is_holdable;
  remove_cursors_since(0);
}

}  // namespace tessera
