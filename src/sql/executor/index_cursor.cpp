#include "sql/executor/index_cursor.h"

#include <utility>

#include "sql/executor/backward_cursor.h"

namespace tessera {
namespace {

class IndexCursor final : public RowCursor {
 public:
  IndexCursor(RelationId table_id, ShardId shard_id, std::unique_ptr<RowCursor> entries,
              ShardAccess& access)
      : table_id_(table_id),
        shard_id_(shard_id),
        entry_cursor_(std::move(entries)),
        access_(access) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    if (!std::exchange(has_snapshot_, true)) co_await access_.fix_snapshot(shard_id_, table_id_);
    if (!row_cursor_) {
      if (!co_await entry_cursor_->read_rows(max_row_count, rows)) entry_cursor_.reset();
      if (rows.get_row_count() == 0) co_return entry_cursor_ != nullptr;
      std::vector<KeyRange> keys(rows.get_row_count());
      for (size_t index = 0; index < keys.size(); ++index) {
        keys[index] = {.start = std::string(rows.get_value(index)), .is_single_key = true};
      }
      row_cursor_ = access_.open_cursor(shard_id_, table_id_, std::move(keys));
    }
    if (!co_await row_cursor_->read_rows(max_row_count, rows)) row_cursor_.reset();
    co_return row_cursor_ || entry_cursor_;
  }

 private:
  RelationId table_id_;
  ShardId shard_id_;
  // Each is null while it has nothing to read.
  std::unique_ptr<RowCursor> entry_cursor_;
  std::unique_ptr<RowCursor> row_cursor_;
  ShardAccess& access_;
  bool has_snapshot_ = false;
};

}  // namespace

std::unique_ptr<RowCursor> open_index_cursor(const ScanNode& scan, ShardId shard_id,
                                             std::vector<KeyRange> ranges, ShardAccess& access) {
  return std::make_unique<IndexCursor>(
      scan.relation->id, shard_id,
      open_directed_cursor(access, shard_id, scan.index->index.descriptor.id, std::move(ranges),
                           scan.is_backward),
      access);
}

}  // namespace tessera
