#include "coordinator/logical/table_change_stream.h"

#include "changes/resolved_timestamp.h"
#include "runtime/task_group.h"
#include "storage/change_index.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kChangeCountPerFlush = 1024;

proto::ChangeFilter add_catalog_relations(proto::ChangeFilter filter) {
  auto& relation = *filter.add_relations();
  relation.set_id(kObjectRelationId);
  relation.set_needs_old_rows(true);
  filter.add_relations()->set_id(kDefinitionLogId);
  return filter;
}

}  // namespace

TableChangeStream::TableChangeStream(SessionContext& session, Timestamp position,
                                     TableChangeConsumer& consumer)
    : session_(session),
      consumer_(consumer),
      reader_(session.loop.event_loop, session.loop.cluster_view, session.loop.get_memory_pool(),
              [&consumer] { return consumer.flush_changes(); }),
      position_(position) {}

std::vector<ShardId> TableChangeStream::list_shards(const Selection& selection) const {
  return list_streamed_shards(selection, session_.loop.cluster_view.get_shard_count());
}

Task<> TableChangeStream::load_catalog() {
  Row parameters{Value::from_integer(session_.catalog.get_database_oid())};
  std::vector<Row> rows = co_await session_.transaction.read_rows_separately(
      session_.loop.catalog_plans.select_objects, std::move(parameters), position_ - 1);
  catalog_.emplace();
  for (Row& row : rows) {
    const DescriptorPtr entry = decode_catalog_row(std::move(row));
    if (is_streamed_entry(*entry)) catalog_->emplace(entry->oid, entry);
  }
  consumer_.set_publications(*catalog_);
  for (const auto& [oid, entry] : *catalog_) {
    if (auto table = select_table(consumer_, entry))
      selection_.emplace(entry->id, std::move(*table));
  }
}

DescriptorPtr TableChangeStream::decode_entry(std::string_view stored_row) const {
  if (stored_row.empty()) return nullptr;
  const Row row = decode_row(stored_row);
  if (row.front().get_integer() != session_.catalog.get_database_oid()) return nullptr;
  DescriptorPtr entry = decode_catalog_row(Row{row.back()});
  return is_streamed_entry(*entry) ? entry : nullptr;
}

bool TableChangeStream::changes_catalog(const proto::RowChange& change) const {
  if (change.relation_id() == kDefinitionLogId)
    return decode_definition_change(change.new_row(), session_.catalog.get_database_oid())
        .has_value();
  return change.relation_id() == kObjectRelationId &&
         (decode_entry(change.new_row()) || decode_entry(change.old_row()));
}

Task<> TableChangeStream::deliver_changes() {
  ResolvedTimestampTracker& resolved = *session_.loop.resolved_timestamp;
  // A stream that is behind would otherwise stop at each resolved timestamp that it has waited for.
  resolved.continue_polling();
  // The selection holds up to the next change of the catalog, which ends the batch.
  const std::vector<ShardId> shard_ids = list_shards(selection_);
  if (resolved.get_timestamp(shard_ids) < position_) co_await resolved.wait_for_advance();
  const Timestamp last = resolved.get_timestamp(shard_ids);
  resolved_timestamp_ = std::max(resolved_timestamp_, last);
  if (last < position_) co_return;
  if (!catalog_) co_return co_await load_catalog();
  const proto::ChangeFilter filter = add_catalog_relations(make_change_filter(selection_));
  if (!next_batch_) next_batch_ = co_await reader_.read_batch(position_, last, filter, shard_ids);
  auto [changes, end_timestamp, charge] = *std::exchange(next_batch_, std::nullopt);
  const auto catalog_change =
      std::ranges::find_if(changes, std::bind_front(&TableChangeStream::changes_catalog, this));
  const bool needs_separate_read = catalog_change != changes.end() || end_timestamp == position_;
  if (catalog_change != changes.end()) end_timestamp = catalog_change->commit_timestamp();
  const auto end =
      std::ranges::lower_bound(changes, end_timestamp, {}, &proto::RowChange::commit_timestamp);
  TaskGroup tasks(session_.loop.event_loop);
  if (!needs_separate_read && end_timestamp <= last)
    tasks.start_task(reader_.try_read_batch(end_timestamp, last, filter, shard_ids), next_batch_);
  tasks.start_task(write_changes(selection_, {changes.begin(), end}));
  co_await tasks.wait_for_tasks();
  consumer_.end_transaction();
  position_ = end_timestamp;
  if (needs_separate_read) co_await deliver_transaction();
}

Task<> TableChangeStream::write_changes(const Selection& selection,
                                        std::span<const proto::RowChange> changes,
                                        const TransactionSegmenter* segmenter,
                                        size_t segment_index) {
  for (size_t index = 0; index < changes.size(); ++index) {
    const proto::RowChange& change = changes[index];
    if (change.commit_timestamp() > position_) {
      consumer_.end_transaction();
      position_ = change.commit_timestamp();
    }
    if (change.relation_id() >= kFirstUserRelationId) {
      const SelectedTable& table = selection.at(change.relation_id());
      const StreamTargetPtr& target = table.published->find_row_target(change.row_key());
      if (target && (segmenter == nullptr || !segmenter->is_replaced(*target, segment_index)))
        co_await write_change(table, *target, change);
    }
    if ((index + 1) % kChangeCountPerFlush == 0) co_await consumer_.flush_changes();
  }
}

Task<> TableChangeStream::write_change(const SelectedTable& table, const StreamTarget& target,
                                       const proto::RowChange& change) {
  if (table.unique_columns.empty() || !change.has_old_row() || !change.has_new_row())
    co_return co_await consumer_.write_change(table, target, change);
  // Workers do not know the columns, so they have split every update of the table.
  const Row old_row = decode_stored_row(*table.descriptor, change.old_row());
  const Row new_row = decode_stored_row(*table.descriptor, change.new_row());
  const bool is_split = std::ranges::any_of(
      table.unique_columns, [&](uint32_t index) { return old_row[index] != new_row[index]; });
  proto::RowChange part = change;
  if (change.kind() == proto::RowChange::DELETION) {
    if (!is_split) co_return;
    part.clear_new_row();
  } else if (is_split) {
    part.clear_old_row();
  } else {
    part.set_kind(proto::RowChange::UPDATE);
  }
  co_await consumer_.write_change(table, target, part);
}

Task<> TableChangeStream::collect_catalog_changes(std::span<const proto::RowChange> changes,
                                                  CatalogChanges& result) const {
  for (const proto::RowChange& change : changes) {
    if (change.relation_id() == kDefinitionLogId) {
      if (auto logged =
              decode_definition_change(change.new_row(), session_.catalog.get_database_oid()))
        result.logged_changes.push_back(std::move(*logged));
      continue;
    }
    if (const DescriptorPtr entry = decode_entry(change.old_row()))
      result.old_entries[entry->oid] = entry;
    if (const DescriptorPtr entry = decode_entry(change.new_row()))
      result.new_entries[entry->oid] = entry;
  }
  co_return;
}

Task<std::vector<DefinitionChange>> TableChangeStream::read_definition_changes() {
  const proto::ChangeFilter filter = add_catalog_relations({});
  CatalogChanges found;
  co_await reader_.read_transaction(position_, filter, list_shards({}), [&](auto changes) {
    return collect_catalog_changes(changes, found);
  });
  for (const DefinitionChange& change : found.logged_changes) {
    found.old_entries.erase(change.oid);
    found.new_entries.erase(change.oid);
  }
  std::vector<DefinitionChange> changes =
      infer_definition_changes(found.old_entries, found.new_entries);
  std::ranges::sort(found.logged_changes, {}, &DefinitionChange::number);
  std::ranges::move(found.logged_changes, std::back_inserter(changes));
  co_return changes;
}

Task<> TableChangeStream::deliver_segment(const TransactionSegmenter& segmenter,
                                          size_t segment_index) {
  const TransactionSegment& segment = segmenter.get_segments()[segment_index];
  std::vector<StreamTargetPtr> targets;
  for (const auto& [oid, target] : segment.truncated_targets) targets.push_back(target);
  if (!targets.empty()) consumer_.write_truncation(position_, targets);
  // A load writes its rows below the commit timestamp, so they are found by a scan.
  for (const auto& [id, table] : segment.loaded_tables) {
    co_await reader_.read_relation(
        position_, id,
        list_relation_shards(*table.descriptor, session_.loop.cluster_view.get_shard_count()),
        [&](auto changes) {
          return write_changes(segment.loaded_tables, changes, &segmenter, segment_index);
        });
  }
  if (segment.written_tables.empty()) co_return;
  const proto::ChangeFilter filter = make_change_filter(segment.written_tables);
  co_await reader_.read_transaction(
      position_, filter, list_shards(segment.written_tables), [&](auto changes) {
        return write_changes(segment.written_tables, changes, &segmenter, segment_index);
      });
  co_await consumer_.flush_changes();
}

Task<> TableChangeStream::deliver_transaction() {
  TransactionSegmenter segmenter(*catalog_, selection_, consumer_);
  for (const DefinitionChange& change : co_await read_definition_changes()) {
    segmenter.add_change(change);
    co_await consumer_.flush_changes();
  }
  for (size_t index = 0; index < segmenter.get_segments().size(); ++index)
    co_await deliver_segment(segmenter, index);
  consumer_.end_transaction();
  ++position_;
}

}  // namespace tessera
