#include "coordinator/execution/cursor.h"

#include <algorithm>

namespace tessera {
namespace {

// Cursors outlive their statements, so their rows are not part of the node's memory budget.
constexpr size_t kMaxCursorMemorySize = size_t{1} << 20;

// Consecutive rows of a cursor, in either direction.
class FetchedRows final : public StatementExecution {
 public:
  FetchedRows(std::shared_ptr<SpoolReader> reader, size_t first_index, int64_t step,
              uint64_t row_count)
      : reader_(std::move(reader)),
        next_index_(first_index),
        step_(step),
        row_count_(row_count),
        remaining_count_(row_count) {}

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(reader_->get_spool().get_column_count());
    if (remaining_count_ > 0 && !reader_->has_row(next_index_)) {
      co_await reader_->load_row(next_index_);
    }
    for (; remaining_count_ > 0 && reader_->has_row(next_index_) &&
           batch.get_row_count() < max_row_count;
         --remaining_count_, next_index_ += step_) {
      std::ranges::copy(reader_->get_row(next_index_), batch.append_row().begin());
    }
    // The cursor can stay open for long.
    if (!reader_->has_row(next_index_)) reader_->release_rows();
    co_return remaining_count_ > 0;
  }
  [[nodiscard]] uint64_t get_affected_row_count() const override { return row_count_; }

 private:
  std::shared_ptr<SpoolReader> reader_;
  size_t next_index_;
  int64_t step_;
  uint64_t row_count_;
  uint64_t remaining_count_;
};

}  // namespace

void Cursor::set_columns(std::vector<ResultColumn> columns) {
  charge_.set_size(sizeof(Cursor) + sizeof(RowSpool) + sizeof(SpoolReader) +
                   columns.size() * sizeof(ResultColumn));
  columns_ = std::move(columns);
  for (const ResultColumn& column : columns_) add_type_reference(column.type.id, record_types_);
}

void Cursor::append_rows(const RowBatch& batch) {
  for (size_t index = 0; index < batch.get_row_count(); ++index) {
    rows_->append_row(batch.get_row(index));
  }
  rows_->close_last_block();
}

size_t Cursor::count_missing_rows(const ast::FetchStatement& fetch) const {
  const bool is_absolute = fetch.kind == ast::FetchStatement::Kind::kAbsolute;
  if (fetch.count < 0) return is_absolute ? kNoRowLimit : 0;
  const size_t target = static_cast<size_t>(fetch.count) + (is_absolute ? 0 : position_);
  return target - std::min(target, rows_->get_row_count());
}

std::unique_ptr<StatementExecution> Cursor::move_position(const ast::FetchStatement& fetch) {
  using enum ast::FetchStatement::Kind;
  const int64_t end = static_cast<int64_t>(rows_->get_row_count()) + 1;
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
  return std::make_unique<FetchedRows>(reader_, (step > 0 ? first : last) - 1, step,
                                       std::max<int64_t>(last - first + 1, 0));
}

void CursorTable::check_name_is_unused(std::string_view name) const {
  if (!entries_.contains(name)) return;
  throw SqlError(SqlState::kDuplicateCursor, R"(cursor "{}" already exists)", name);
}

void CursorTable::add_cursor(const ast::DeclareCursorStatement& declaration,
                             std::shared_ptr<Cursor> cursor, uint64_t savepoint_number) {
  cursor->row_charge.emplace(row_account_, cursor->get_rows().get_memory_size());
  entries_[declaration.name] = {std::move(cursor), savepoint_number, declaration.is_holdable};
}

Cursor* CursorTable::find_cursor(std::string_view name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : entry->second.cursor.get();
}

std::vector<std::shared_ptr<Cursor>> CursorTable::list_cursors() const {
  std::vector<std::shared_ptr<Cursor>> cursors;
  cursors.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) cursors.push_back(entry.cursor);
  return cursors;
}

std::shared_ptr<Cursor> CursorTable::find_unread_holdable_cursor() const {
  for (const auto& [name, entry] : entries_) {
    if (entry.is_holdable && entry.cursor->source) return entry.cursor;
  }
  return nullptr;
}

Cursor& CursorTable::get_cursor(std::string_view name) const {
  if (Cursor* cursor = find_cursor(name)) return *cursor;
  throw SqlError(SqlState::kInvalidCursorName, R"(cursor "{}" does not exist)", name);
}

Task<> CursorTable::enforce_budget(Cursor& cursor, size_t work_memory) const {
  if (cursor.row_charge) cursor.row_charge->set_size(0);
  RowSpool& rows = cursor.get_rows();
  if (row_account_->get_size() + rows.get_memory_size() >
      std::min(work_memory, kMaxCursorMemorySize))
    co_await rows.write_blocks();
  if (cursor.row_charge) cursor.row_charge->set_size(rows.get_memory_size());
}

void CursorTable::close_cursor(std::string_view name) {
  if (get_cursor(name).is_running)
    throw SqlError(SqlState::kInvalidCursorState, R"(cannot drop active portal "{}")", name);
  remove_cursor(name);
}

void CursorTable::remove_cursors_since(uint64_t savepoint_number) {
  std::erase_if(entries_, [&](const auto& entry) {
    return !entry.second.is_committed && entry.second.savepoint_number >= savepoint_number;
  });
}

void CursorTable::end_transaction(bool is_committed) {
  for (auto& [name, entry] : entries_)
    entry.is_committed |= is_committed && entry.is_holdable && !entry.cursor->has_failed;
  remove_cursors_since(0);
}

}  // namespace tessera
