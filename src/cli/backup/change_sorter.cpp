#include "cli/backup/change_sorter.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <queue>
#include <system_error>

#include "cli/parallel_jobs.h"

namespace tessera::backup {
namespace {

// A merge keeps one block of each run in memory.
constexpr size_t kRunBlockSize = size_t{128} << 10;

std::deque<std::string> sort_rows(std::string_view unsorted_rows) {
  std::vector<BlockRow> rows;
  for (RowBlockReader reader(unsorted_rows); const BlockRow* row = reader.read_row();)
    rows.push_back(*row);
  // The address of a key gives the order of the changes.
  std::ranges::sort(rows, [](const BlockRow& left, const BlockRow& right) {
    const std::strong_ordering order = compare_row_keys(left, right);
    return std::is_eq(order) ? left.key.data() < right.key.data() : std::is_lt(order);
  });
  std::deque<std::string> blocks;
  RowBlockWriter writer;
  for (size_t index = 0; index < rows.size(); ++index) {
    const bool is_last = index + 1 == rows.size();
    if (is_last || std::is_neq(compare_row_keys(rows[index], rows[index + 1])))
      writer.append_row(rows[index]);
    if (is_last || writer.get_size() >= kRunBlockSize) blocks.push_back(writer.take_block());
  }
  return blocks;
}

// A short transfer of a regular file means that its disk is full.
void check_transfer(ssize_t transferred_size, size_t size) {
  if (std::cmp_equal(transferred_size, size)) return;
  throw std::system_error(transferred_size < 0 ? errno : ENOSPC, std::generic_category(),
                          "could not sort the changes in a file below $TMPDIR");
}

}  // namespace

void ChangeSorter::add_change(BlockRow row) {
  row.timestamp = 0;
  RowBlockWriter& rows = shards_.at(row.shard_id).unsorted_rows;
  unsorted_size_ -= rows.get_size();
  rows.append_row(row);
  unsorted_size_ += rows.get_size();
  if (unsorted_size_ > memory_size_) spill_changes();
}

void ChangeSorter::spill_changes() {
  // The file has no name afterwards, so an interruption leaves nothing behind.
  if (!file_)
    file_.emplace(TemporaryDirectory("tessera-restore-").get_path() + "/changes", O_RDWR | O_CREAT);
  run_parallel_jobs(shards_.size(), thread_count_, [&](size_t shard_id, size_t /*thread_index*/) {
    Shard& shard = shards_[shard_id];
    if (shard.unsorted_rows.get_size() == 0) return;
    std::vector<Extent>& run = shard.runs.emplace_back();
    for (const std::string& block : sort_rows(shard.unsorted_rows.take_block()))
      run.push_back(write_block(block));
  });
  unsorted_size_ = 0;
}

ChangeSorter::Extent ChangeSorter::write_block(std::string_view block) {
  const std::string frame = compress_row_block(block);
  const Extent extent{file_size_.fetch_add(frame.size()), frame.size()};
  check_transfer(pwrite(file_.value().get_descriptor(), frame.data(), extent.size,
                        static_cast<off_t>(extent.offset)),
                 extent.size);
  return extent;
}

std::string ChangeSorter::read_block(Extent extent) const {
  std::string frame(extent.size, '\0');
  check_transfer(pread(file_.value().get_descriptor(), frame.data(), extent.size,
                       static_cast<off_t>(extent.offset)),
                 extent.size);
  return decompress_row_block(frame);
}

void ChangeSorter::open_runs(ShardId shard_id, std::vector<BlockSource>& runs) const {
  const Shard& shard = shards_.at(shard_id);
  for (const std::vector<Extent>& run : shard.runs) {
    runs.emplace_back([this, &run, index = size_t{0}]() mutable {
      return index < run.size() ? std::optional(read_block(run[index++])) : std::nullopt;
    });
  }
  runs.emplace_back(
      [blocks = sort_rows(shard.unsorted_rows.get_block()), index = size_t{0}]() mutable {
        return index < blocks.size() ? std::optional(std::move(blocks[index++])) : std::nullopt;
      });
}

void merge_runs(std::vector<BlockSource> runs, absl::FunctionRef<void(const BlockRow&)> consume,
                bool keeps_deletions) {
  std::deque<BlockCursor> cursors;
  // Among equal keys, the oldest run comes first.
  const auto is_later = [&](size_t left, size_t right) {
    const auto order = compare_row_keys(*cursors[left].get_row(), *cursors[right].get_row());
    return std::is_eq(order) ? left > right : std::is_gt(order);
  };
  std::priority_queue<size_t, std::vector<size_t>, decltype(is_later)> queue(is_later);
  for (BlockSource& run : runs) {
    if (cursors.emplace_back(std::move(run)).get_row() != nullptr) queue.push(cursors.size() - 1);
  }
  while (!queue.empty()) {
    const size_t index = queue.top();
    queue.pop();
    BlockCursor& cursor = cursors[index];
    const BlockRow& row = *cursor.get_row();
    if ((row.value || keeps_deletions) &&
        (queue.empty() || std::is_neq(compare_row_keys(row, *cursors[queue.top()].get_row()))))
      consume(row);
    cursor.advance_row();
    if (cursor.get_row() != nullptr) queue.push(index);
  }
}

}  // namespace tessera::backup
