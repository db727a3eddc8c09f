#include "transaction/participant/access/read_validator.h"

#include <algorithm>

#include "transaction/index_versions.h"
#include "transaction/participant/access/row_history.h"

namespace tessera {
namespace {

constexpr size_t kComparedRowCount = 1024;
// The coordinator cannot cancel check_reads, so it does not wait for a transaction in doubt.
constexpr Duration kCheckTimeout = 1s;

SqlError make_dependency_error(ShardId shard_id, std::string_view reason) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not serialize access due to read/write dependencies among transactions")
      .with_detail(fmt::format("On shard {}, {}.", shard_id, reason))
      .with_hint("The transaction might succeed if retried.");
}

bool drops_relation(ShardTransaction& transaction, RelationId relation_id) {
  const auto* lock = transaction.locks.find_relation_lock(relation_id);
  return lock != nullptr && lock->new_version == 0;
}

// Returns true if `writer` has an uncommitted change in `reads`.
bool has_write_in(ShardParticipant& primary, ShardTransaction& writer,
                  std::span<const RelationRanges> reads) {
  if (!writer.writes.has_changes()) return false;
  const RowTable& rows = primary.get_locks().get_rows();
  const Spill* spill = writer.spill ? primary.get_spills().find_spill(writer.spill->id) : nullptr;
  for (const auto& [relation_id, ranges, allows_dropping_index] : reads) {
    if (drops_relation(writer, relation_id)) return true;
    if (spill != nullptr && spill->can_have_writes(relation_id, ranges)) return true;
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
ShardTransactionPointer find_validated_reader(ShardParticipant& primary, ShardTransaction& writer) {
  for (const auto& [id, reader] : primary.get_locks().get_transactions()) {
    if (reader.get() == &writer || !reader->reads.is_validated) continue;
    // The log does not have the ranges.
    if (reader->commit.is_restored() ? writer.writes.has_changes()
                                     : has_write_in(primary, writer, reader->reads.ranges)) {
      return reader;
    }
  }
  return nullptr;
}

// Other writers have yet to validate, and will then find `reader`.
bool has_committing_writer(ShardParticipant& primary, const ShardTransaction& reader) {
  for (const auto& [relation_id, ranges, allows_dropping_index] : reader.reads.ranges) {
    if (!primary
             .find_undecided_writers(relation_id, ranges, kMaxTimestamp,
                                     /*includes_increments=*/true)
             .empty()) {
      return true;
    }
  }
  return std::ranges::any_of(primary.get_locks().get_transactions(), [&](const auto& entry) {
    ShardTransaction& writer = *entry.second;
    return &writer != &reader && writer.reads.is_validated &&
           has_write_in(primary, writer, reader.reads.ranges);
  });
}

}  // namespace

void ReadValidator::record_read(const RequestTarget& target, RelationId relation_id,
                                const KeyRange& range) {
  if (!context_.request.reports_reads()) return;
  read_ranges_.push_back(make_read_range(target.primary->get_shard_id(), relation_id, range));
}

void ReadValidator::record_search(const ShardSearch& search,
                                  const std::optional<std::string>& stop_key) {
  if (!context_.request.reports_reads()) return;
  for (const KeyRange& range : search.ranges) {
    proto::ReadRange read = make_read_range(0, search.relation_id, range);
    if (stop_key && search.is_backward) {
      read.set_start(std::max(read.start(), *stop_key));
    } else if (stop_key && (read.end().empty() || read.end() > *stop_key)) {
      read.set_end(*stop_key + '\0');
    }
    if (!read.end().empty() && read.start() >= read.end()) continue;
    read.set_is_on_all_shards(true);
    read_ranges_.push_back(std::move(read));
  }
}

void ReadValidator::record_write_dependency(const RequestTarget& target, RelationId relation_id,
                                            const KeyRange& range) {
  if (!context_.request.reports_reads()) return;
  record_read(target, relation_id, range);
  read_ranges_.back().set_allows_dropping_index(target.primary->get_relation(relation_id).version ==
                                                kDroppingIndexVersion);
}

void ReadValidator::record_write_probe(const RequestTarget& target, RelationId relation_id,
                                       std::string_view key) {
  if (context_.request.reports_reads() &&
      target.primary->get_relation(relation_id).version != kDroppingIndexVersion) {
    record_read(target, relation_id, {.start = std::string(key), .is_single_key = true});
  }
}

void ReadValidator::record_increment(const RequestTarget& target, RelationId relation_id,
                                     std::string_view key) {
  if (!context_.request.reports_reads()) return;
  const proto::ReadRange row = make_read_range(target.primary->get_shard_id(), relation_id,
                                               {.start = std::string(key), .is_single_key = true});
  const auto read =
      std::find_if(read_ranges_.rbegin(), read_ranges_.rend(), [&](const proto::ReadRange& range) {
        return range.start() == row.start() && range.end() == row.end() &&
               range.relation_id() == relation_id && range.shard_id() == row.shard_id();
      });
  if (read != read_ranges_.rend()) read_ranges_.erase(std::prev(read.base()));
}

void ReadValidator::report_reads(proto::ExecuteResponse& response) {
  for (proto::ReadRange& range : read_ranges_) *response.add_read_ranges() = std::move(range);
  read_ranges_.clear();
}

Task<> ReadValidator::validate_reads() {
  for (size_t index = 0; index < context_.get_targets().size(); ++index) {
    const RequestTarget& target = context_.get_targets()[index];
    co_await protect_reads(target, decode_read_ranges(get_shard_input(context_.request, index)));
    co_await compare_reads(target, target.transaction->reads.ranges);
  }
}

Task<> ReadValidator::check_reads() {
  context_.limit_commit_waits(kCheckTimeout);
  for (size_t index = 0; index < context_.get_targets().size(); ++index) {
    RequestTarget& target = context_.get_targets()[index];
    // The newest versions need the primary.
    target.is_stable = false;
    context_.check_target(target);
    const auto reads = decode_read_ranges(get_shard_input(context_.request, index));
    for (const auto& [relation_id, ranges, allows_dropping_index] : reads) {
      co_await context_.wait_until_ended(
          target, target.primary->find_undecided_writers(relation_id, ranges, kMaxTimestamp,
                                                         /*includes_increments=*/true));
    }
    co_await compare_reads(target, reads);
  }
}

Task<> ReadValidator::compare_reads(const RequestTarget& target,
                                    std::span<const RelationRanges> reads) {
  for (const auto& [relation_id, ranges, allows_dropping_index] : reads) {
    for (const KeyRange& range : ranges) {
      co_await context_.yield_if_needed();
      if (!target.primary->get_spills().is_empty()) {
        co_await target.primary->get_spill_merger().merge_range(relation_id, range);
      }
      if (!co_await is_range_unchanged(target, relation_id, range, allows_dropping_index)) {
        throw make_dependency_error(target.primary->get_shard_id(),
                                    "rows that the transaction read have changed");
      }
    }
  }
}

Task<> ReadValidator::protect_reads(const RequestTarget& target,
                                    std::vector<RelationRanges> reads) {
  context_.check_target(target);
  ShardTransaction& transaction = *target.transaction;
  ShardParticipant& primary = *target.primary;
  const ShardId shard_id = target.primary->get_shard_id();
  while (const ShardTransactionPointer reader = find_validated_reader(primary, transaction)) {
    // A reader that is still validating waits only for lower ids, so these waits form no cycle.
    if (!reader->commit.is_undecided() && reader->id > transaction.id) {
      throw make_dependency_error(shard_id, "a committing transaction has read its rows");
    }
    co_await context_.wait_until_ended(target, {reader});
  }
  transaction.reads.is_validated = true;
  transaction.reads.ranges = std::move(reads);
  if (has_committing_writer(primary, transaction)) {
    throw make_dependency_error(shard_id, "a committing transaction changes rows that it read");
  }
}

// Compares values, because a row that has changed back would give the same result.
Task<bool> ReadValidator::is_range_unchanged(const RequestTarget& target, RelationId relation_id,
                                             KeyRange range, bool allows_dropping_index) {
  const TableShard table{relation_id, target.primary->get_shard_id()};
  const auto is_dropped = [&] {
    context_.check_target(target);
    const uint64_t version = target.primary->get_relation(relation_id).version;
    if (version == kRetiredRelationVersion) return true;
    if (version == kDroppingIndexVersion) return !allows_dropping_index;
    if (relation_id < kFirstUserRelationId || version != 0) return false;
    const auto creates_relation = [&](const ShardTransactionPointer& transaction) {
      const auto* lock = transaction->locks.find_relation_lock(relation_id);
      return lock != nullptr && lock->new_version;
    };
    if (target.transaction) return !creates_relation(target.transaction);
    // check_reads has no transaction, but only its creator can have read an uncommitted relation.
    return std::ranges::none_of(target.primary->get_locks().get_transactions(),
                                [&](const auto& entry) { return creates_relation(entry.second); });
  };
  if (is_dropped()) co_return false;
  if (target.primary->get_state().get_max_timestamp() <= context_.get_snapshot()) co_return true;
  MvccStore& store = context_.environment.store;
  if (range.is_single_key) {
    const RowVersion newest =
        co_await context_.read_newest_version(target, relation_id, range.start);
    // Garbage collection can have removed a deletion that followed the snapshot.
    if (!newest.value && context_.get_snapshot() < store.get_garbage_collection_horizon())
      co_return false;
    if (newest.commit_timestamp <= context_.get_snapshot()) co_return !is_dropped();
    if (newest.value) co_return false;
    // A hidden pending version also reads as a new tombstone, but ends no row. A row that existed
    // only after the snapshot is a change too: a unique violation can have revealed it.
    const HistoryQuery query{{relation_id, range.start}, context_.get_snapshot()};
    RowHistory history;
    if (can_have_history(target, query))
      history = co_await read_row_history(context_, target, query);
    co_return history.end_timestamp == 0 && !is_dropped();
  }
  while (true) {
    RowBuffer old_rows;
    std::optional<std::string> remainder = co_await store.scan_rows(
        table, range, context_.get_snapshot(), kComparedRowCount, old_rows);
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
    co_await context_.yield_if_needed();
  }
}

}  // namespace tessera
