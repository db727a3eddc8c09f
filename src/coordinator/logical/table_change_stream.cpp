#include "coordinator/logical/table_change_stream.h"

#include "changes/resolved_timestamp.h"
#include "sql/plan/stored_text.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kChangeCountPerFlush = 1024;

proto::ChangeFilter add_catalog_relation(proto::ChangeFilter filter) {
  auto& relation = *filter.add_relations();
  relation.set_id(kObjectRelationId);
  relation.set_needs_old_rows(true);
  return filter;
}

bool is_streamed_entry(const RelationDescriptor& entry) {
  return entry.kind == RelationKind::kPublication ||
         (entry.kind == RelationKind::kTable &&
          entry.persistence != RelationPersistence::kTemporary);
}

// Returns the columns on which the entries of unique secondary indexes depend.
std::vector<uint32_t> list_unique_columns(const RelationDescriptor& table) {
  std::vector<uint32_t> columns;
  for (uint32_t column = 0; column < table.columns.size(); ++column) {
    const auto is_in_key = [&](const IndexKey& key) {
      return key.column == column || mentions_column(key.expression, column);
    };
    const auto is_in_index = [&](const IndexDescriptor& index) {
      return index.is_unique && (std::ranges::any_of(index.keys, is_in_key) ||
                                 mentions_column(index.predicate, column));
    };
    if (std::ranges::any_of(table.indexes, is_in_index)) columns.push_back(column);
  }
  return columns;
}

}  // namespace

TableChangeStream::TableChangeStream(SessionContext& session, Timestamp position,
                                     TableChangeConsumer& consumer)
    : session_(session),
      consumer_(consumer),
      reader_(session.loop.event_loop, session.loop.cluster_view, session.loop.get_memory_pool(),
              [&consumer] { return consumer.flush_changes(); }),
      position_(position) {}

proto::ChangeFilter TableChangeStream::make_filter(const Selection& selection) {
  proto::ChangeFilter filter;
  for (const auto& [id, table] : selection) {
    auto& relation = *filter.add_relations();
    relation.set_id(id);
    relation.set_needs_old_rows(table.needs_old_rows);
    relation.set_splits_updates(!table.unique_columns.empty());
  }
  return filter;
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
  select_tables();
}

void TableChangeStream::select_tables() {
  consumer_.set_catalog(*catalog_);
  selection_.clear();
  for (const auto& [oid, entry] : *catalog_) {
    if (entry->kind != RelationKind::kTable) continue;
    if (const auto interest = consumer_.get_interest(*entry))
      selection_[entry->id] = {entry, interest->needs_old_rows, list_unique_columns(*entry)};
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
  return change.relation_id() == kObjectRelationId &&
         (decode_entry(change.new_row()) || decode_entry(change.old_row()));
}

Task<> TableChangeStream::deliver_changes() {
  ResolvedTimestampTracker& resolved = *session_.loop.resolved_timestamp;
  if (resolved.get_timestamp() < position_) co_await resolved.wait_for_advance();
  if (resolved.get_timestamp() < position_) co_return;
  if (!catalog_) co_await load_catalog();
  auto [changes, end_timestamp, charge] = co_await reader_.read_batch(
      position_, resolved.get_timestamp(), add_catalog_relation(make_filter(selection_)));
  const auto catalog_change =
      std::ranges::find_if(changes, std::bind_front(&TableChangeStream::changes_catalog, this));
  const bool needs_separate_read = catalog_change != changes.end() || end_timestamp == position_;
  if (catalog_change != changes.end()) end_timestamp = catalog_change->commit_timestamp();
  const auto end =
      std::ranges::lower_bound(changes, end_timestamp, {}, &proto::RowChange::commit_timestamp);
  co_await write_changes(selection_, {changes.begin(), end});
  consumer_.end_transaction();
  position_ = end_timestamp;
  if (needs_separate_read) co_await deliver_transaction();
}

Task<> TableChangeStream::write_changes(const Selection& selection,
                                        std::span<const proto::RowChange> changes) {
  for (size_t index = 0; index < changes.size(); ++index) {
    const proto::RowChange& change = changes[index];
    if (change.commit_timestamp() > position_) {
      consumer_.end_transaction();
      position_ = change.commit_timestamp();
    }
    if (change.relation_id() != kObjectRelationId)
      write_change(selection.at(change.relation_id()), change);
    if ((index + 1) % kChangeCountPerFlush == 0) co_await consumer_.flush_changes();
  }
}

void TableChangeStream::write_change(const SelectedTable& table, const proto::RowChange& change) {
  if (table.unique_columns.empty() || !change.has_old_row() || !change.has_new_row())
    return consumer_.write_change(table.descriptor, change);
  // Workers do not know the columns, so they have split every update of the table.
  const Row old_row = decode_stored_row(*table.descriptor, change.old_row());
  const Row new_row = decode_stored_row(*table.descriptor, change.new_row());
  const bool is_split = std::ranges::any_of(
      table.unique_columns, [&](uint32_t index) { return old_row[index] != new_row[index]; });
  proto::RowChange part = change;
  if (change.kind() == proto::RowChange::DELETION) {
    if (!is_split) return;
    part.clear_new_row();
  } else {
    if (!is_split) part.set_kind(proto::RowChange::UPDATE);
    if (is_split || !table.needs_old_rows) part.clear_old_row();
  }
  consumer_.write_change(table.descriptor, part);
}

Task<> TableChangeStream::update_catalog(std::span<const proto::RowChange> changes) {
  for (const proto::RowChange& change : changes) {
    if (const DescriptorPtr entry = decode_entry(change.old_row())) catalog_->erase(entry->oid);
    if (const DescriptorPtr entry = decode_entry(change.new_row())) (*catalog_)[entry->oid] = entry;
  }
  co_return;
}

Task<> TableChangeStream::apply_catalog_changes() {
  const proto::ChangeFilter filter = add_catalog_relation({});
  co_await reader_.read_transaction(
      position_, filter,
      [this](std::span<const proto::RowChange> changes) { return update_catalog(changes); });
  select_tables();
}

Task<> TableChangeStream::deliver_indexed_changes(const Selection& selection) {
  if (selection.empty()) co_return;
  const proto::ChangeFilter filter = make_filter(selection);
  co_await reader_.read_transaction(
      position_, filter, [&](auto changes) { return write_changes(selection, changes); });
}

// The rows of a relation that the transaction has created can come from a load, which writes them
// below the commit timestamp. So they are found by a scan, unless they are copies from a rewrite.
Task<> TableChangeStream::deliver_transaction() {
  const StreamCatalog old_catalog = *catalog_;
  Selection removed_tables = selection_;
  co_await apply_catalog_changes();
  Selection continued_tables;
  std::vector<DescriptorPtr> truncated_tables;
  std::vector<DescriptorPtr> scanned_tables;
  for (const auto& [id, selected] : selection_) {
    const DescriptorPtr& table = selected.descriptor;
    const auto old_entry = old_catalog.find(table->oid);
    const RelationId old_id = old_entry != old_catalog.end() ? old_entry->second->id : 0;
    const bool is_successor = old_id != 0 && old_id == table->origin.predecessor_id;
    if (!is_successor) removed_tables.erase(old_id);
    if (old_id == id || (is_successor && table->origin.is_rewrite)) {
      continued_tables.emplace(id, selected);
      continue;
    }
    if (old_id != 0 && !is_successor) truncated_tables.push_back(table);
    scanned_tables.push_back(table);
  }
  co_await deliver_indexed_changes(removed_tables);
  if (!truncated_tables.empty()) consumer_.write_truncation(position_, truncated_tables);
  co_await deliver_indexed_changes(continued_tables);
  for (const DescriptorPtr& table : scanned_tables) {
    co_await reader_.read_relation(
        position_, table->id,
        list_relation_shards(*table, session_.loop.cluster_view.get_shard_count()),
        [this](auto changes) { return write_changes(selection_, changes); });
  }
  consumer_.end_transaction();
  ++position_;
}

}  // namespace tessera
