// The part of Execution that validates a SERIALIZABLE transaction (docs/serializable.md).
//
// Invariant: between its validation on a shard and its end there, no other validated transaction
// has a write in its read ranges. A later writer therefore commits at a higher timestamp.

#include <algorithm>

#include "transaction/participant/access/execution.h"

namespace tessera {
namespace {

constexpr size_t kComparedRowCount = 1024;

SqlError make_dependency_error(ShardId shard_id, std::string_view reason) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not serialize access due to read/write dependencies among transactions")
      .with_detail(fmt::format("On shard {}, {}.", shard_id, reason))
      .with_hint("The transaction might succeed if retried.");
}

bool drops_relation(ShardTransaction& transaction, RelationId relation_id) {
  const auto* lock = transaction.find_relation_lock(relation_id);
  return lock != nullptr && lock->new_version == 0;
}

// Returns true if `writer` has an uncommitted change in `reads`.
bool has_write_in(const RowTable& rows, ShardTransaction& writer,
                  std::span<const RelationRanges> reads) {
  if (!writer.has_writes) return false;
  for (const auto& [relation_id, ranges] : reads) {
    if (drops_relation(writer, relation_id)) return true;
    for (const KeyRange& range : ranges) {
      for (auto row = rows.lower_bound(RowIdView(relation_id, range.start));
           row != rows.end() && row->first.first == relation_id &&
           range.contains_key(row->first.second);
           ++row) {
        if (row->second.is_changed_under(row->second.lock.get_modes(writer),
                                         /*includes_increments=*/true)) {
          return true;
        }
      }
    }
  }
  return false;
}

// Returns a validated transaction that has read what `writer` changes, or null.
ShardTransactionPointer find_validated_reader(LockTable& locks, ShardTransaction& writer) {
  for (const auto& [id, reader] : locks.get_transactions()) {
    if (reader.get() == &writer || !reader->is_validated) continue;
    // The log does not have the ranges.
    if (reader->is_restored ? writer.has_writes
                            : has_write_in(locks.get_rows(), writer, reader->read_ranges)) {
      return reader;
    }
  }
  return nullptr;
}

// Other writers have yet to validate, and will then find `reader`.
bool has_committing_writer(LockTable& locks, const ShardTransaction& reader) {
  for (const auto& [relation_id, ranges] : reader.read_ranges) {
    if (!locks
             .find_undecided_in_ranges(relation_id, ranges, kMaxTimestamp,
                                       /*includes_increments=*/true)
             .empty()) {
      return true;
    }
  }
  return std::ranges::any_of(locks.get_transactions(), [&](const auto& entry) {
    ShardTransaction& writer = *entry.second;
    return &writer != &reader && writer.is_validated &&
           has_write_in(locks.get_rows(), writer, reader.read_ranges);
  });
}

}  // namespace

void Execution::record_read(const Target& target, RelationId relation_id, const KeyRange& range) {
  if (!request_.reports_reads()) return;
  read_ranges_.push_back(make_read_range(target.primary->get_shard_id(), relation_id, range));
}

void Execution::record_increment(const Target& target, RelationId relation_id,
                                 std::string_view key) {
  if (!request_.reports_reads()) return;
  const proto::ReadRange row = make_read_range(target.primary->get_shard_id(), relation_id,
                                               {.start = std::string(key), .is_single_key = true});
  const auto read =
      std::find_if(read_ranges_.rbegin(), read_ranges_.rend(), [&](const proto::ReadRange& range) {
        return range.start() == row.start() && range.end() == row.end() &&
               range.relation_id() == relation_id && range.shard_id() == row.shard_id();
      });
  if (read != read_ranges_.rend()) read_ranges_.erase(std::prev(read.base()));
}

void Execution::report_reads(proto::ExecuteResponse& response) {
  for (proto::ReadRange& range : read_ranges_) *response.add_read_ranges() = std::move(range);
  read_ranges_.clear();
}

Task<> Execution::validate_reads() {
  for (size_t index = 0; index < targets_.size(); ++index) {
    const Target& target = targets_[index];
    co_await protect_reads(target,
                           decode_read_ranges(request_.shards(static_cast<int>(index)).input()));
    co_await compare_reads(target, target.transaction->read_ranges);
  }
}

Task<> Execution::check_reads() {
  for (size_t index = 0; index < targets_.size(); ++index) {
    Target& target = targets_[index];
    // The newest versions need the primary.
    target.is_settled = false;
    check_target(target);
    const auto reads = decode_read_ranges(request_.shards(static_cast<int>(index)).input());
    for (const auto& [relation_id, ranges] : reads) {
      co_await wait_until_ended(
          target, target.primary->get_locks().find_undecided_in_ranges(
                      relation_id, ranges, kMaxTimestamp, /*includes_increments=*/true));
    }
    co_await compare_reads(target, reads);
  }
}

Task<> Execution::compare_reads(const Target& target, std::span<const RelationRanges> reads) {
  for (const auto& [relation_id, ranges] : reads) {
    for (const KeyRange& range : ranges) {
      co_await yield_if_needed();
      if (!co_await is_range_unchanged(target, relation_id, range)) {
        throw make_dependency_error(target.primary->get_shard_id(),
                                    "rows that the transaction read have changed");
      }
    }
  }
}

Task<> Execution::protect_reads(const Target& target, std::vector<RelationRanges> reads) {
  check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const ShardId shard_id = target.primary->get_shard_id();
  while (const ShardTransactionPointer reader = find_validated_reader(locks, transaction)) {
    // A reader that is still validating waits only for lower ids, so these waits form no cycle.
    if (!reader->is_undecided() && reader->id > transaction.id) {
      throw make_dependency_error(shard_id, "a committing transaction has read its rows");
    }
    co_await wait_until_ended(target, {reader});
  }
  transaction.is_validated = true;
  transaction.read_ranges = std::move(reads);
  if (has_committing_writer(locks, transaction)) {
    throw make_dependency_error(shard_id, "a committing transaction changes rows that it read");
  }
}

// Compares values, because a row that has changed back would give the same result.
Task<bool> Execution::is_range_unchanged(const Target& target, RelationId relation_id,
                                         KeyRange range) {
  const TableShard table{relation_id, target.primary->get_shard_id()};
  const auto is_dropped = [&] {
    check_target(target);
    // check_reads cannot tell a dropped relation from one that the transaction has created.
    if (!target.transaction) return false;
    const auto* lock = target.transaction->find_relation_lock(relation_id);
    return relation_id >= kFirstUserRelationId && (lock == nullptr || !lock->new_version) &&
           target.primary->get_relation(relation_id).version == 0;
  };
  if (is_dropped()) co_return false;
  if (target.primary->get_state().get_max_timestamp() <= snapshot_) co_return true;
  MvccStore& store = environment_.store;
  if (range.is_single_key) {
    const RowVersion newest = co_await read_newest_version(target, relation_id, range.start);
    // Garbage collection can have removed a deletion that followed the snapshot.
    if (!newest.value && snapshot_ < store.get_garbage_collection_horizon()) co_return false;
    co_return newest.commit_timestamp <= snapshot_ && !is_dropped();
  }
  while (true) {
    RowBuffer old_rows;
    std::optional<std::string> remainder =
        co_await store.scan_rows(table, range, snapshot_, kComparedRowCount, old_rows);
    if (is_dropped()) co_return false;
    size_t old_index = 0;
    for (std::optional<std::string> start = range.start; start;) {
      const KeyRange part{std::move(*start), remainder.value_or(range.end)};
      RowBuffer new_rows;
      start = co_await store.scan_rows(table, part, kMaxTimestamp, kComparedRowCount + 1, new_rows);
      if (is_dropped()) co_return false;
      for (size_t index = 0; index < new_rows.get_row_count(); ++index, ++old_index) {
        if (old_index == old_rows.get_row_count() ||
            old_rows.get_key(old_index) != new_rows.get_key(index) ||
            old_rows.get_value(old_index) != new_rows.get_value(index)) {
          co_return false;
        }
      }
    }
    if (old_index < old_rows.get_row_count()) co_return false;
    if (!remainder) co_return true;
    range.start = std::move(*remainder);
    co_await yield_if_needed();
  }
}

}  // namespace tessera
