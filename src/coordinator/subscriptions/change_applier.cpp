#include "coordinator/subscriptions/change_applier.h"

#include <absl/strings/str_join.h>

#include "transaction/time_slice.h"

namespace tessera {

Task<ChangeApplier::OpenTable> ChangeApplier::resolve_table(const SourceRelationPtr& source) {
  SessionContext& context = session_.get_context();
  const ast::TableName name = make_table_name(source->name);
  DescriptorPtr table;
  {
    attempt_.throw_if_stopped();
    const SessionTransaction::StatementScope scope(context.transaction);
    // Its lock keeps the name and the columns until the commit.
    table = co_await context.catalog.open_table(name);
  }
  if (!table) throw make_undefined_table_error(name);
  const auto& tables = attempt_.state.tables();
  const auto state = std::ranges::find(tables, table->oid, &proto::SubscriptionState::Table::oid);
  if (state != tables.end()) co_return OpenTable{table, state->copy_lsn()};
  const std::string quoted_name = format_qualified_name(source->name);
  if (std::ranges::count(tables, quoted_name, &proto::SubscriptionState::Table::name) > 0) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "table {} has replaced the subscribed table of that name", quoted_name)
        .with_hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
  }
  co_return OpenTable{};
}

Task<> ChangeApplier::map_columns(OpenTable& table, const SourceRelationPtr& source) {
  std::shared_ptr<TargetTable>& target = targets_[source->name];
  if (!target || target->get_source() != source || *target->get_descriptor() != *table.descriptor)
    target = co_await TargetTable::map_columns(session_, source, table.descriptor);
  table.target = target;
  table.pending_rows = std::make_unique<PendingRows>(*target);
}

Task<ChangeApplier::OpenTable*> ChangeApplier::open_table(const SourceRelationPtr& source,
                                                          Lsn lsn) {
  auto entry = open_tables_.find(source->name);
  if (entry == open_tables_.end()) {
    OpenTable table = co_await resolve_table(source);
    entry = open_tables_.emplace(source->name, std::move(table)).first;
  }
  OpenTable& table = entry->second;
  if (!table.descriptor || lsn < table.copy_lsn) co_return nullptr;
  if (!table.target || table.target->get_source() != source) {
    if (table.pending_rows) co_await table.pending_rows->write_rows();
    co_await map_columns(table, source);
  }
  co_return &table;
}

Task<> ChangeApplier::write_pending_rows() {
  for (auto& [name, table] : open_tables_) {
    if (table.pending_rows) co_await table.pending_rows->write_rows();
  }
}

Task<> ChangeApplier::apply_row_change(OpenTable& table, const SourceChange& change,
                                       bool keeps_update_order) {
  using enum SourceChange::Kind;
  TargetTable& target = *table.target;
  if (target.has_replica_triggers()) {
    // A trigger can read any table.
    co_await write_pending_rows();
  } else if ((keeps_update_order && change.kind == kUpdate && target.depends_on_update_order()) ||
             !table.pending_rows->try_add_change(change)) {
    co_await table.pending_rows->write_rows();
  } else {
    co_return;
  }
  const RowImage old_row = make_row_image(change.get_identity_row());
  const RowImage new_row = make_row_image(change.new_row);
  const RowImage* const new_rows[] = {&new_row};
  co_await (change.kind == kInsert
                ? target.insert_rows(new_rows)
                : target.change_row(old_row, change.kind == kUpdate ? &new_row : nullptr));
}

Task<> ChangeApplier::apply_truncation(const SourceChange& change) {
  std::vector<std::string> names;
  for (const SourceRelationPtr& source : change.relations) {
    if (co_await open_table(source, change.lsn) != nullptr)
      names.push_back(format_qualified_name(source->name));
  }
  if (names.empty()) co_return;
  co_await write_pending_rows();
  // A table with pending checks cannot be truncated.
  co_await session_.run_statement("SET CONSTRAINTS ALL IMMEDIATE");
  co_await session_.run_statement(fmt::format("TRUNCATE {}{}", absl::StrJoin(names, ", "),
                                              change.restarts_identity ? " RESTART IDENTITY" : ""));
  co_await session_.run_statement("SET CONSTRAINTS ALL DEFERRED");
}

Task<> ChangeApplier::apply_changes(std::span<const SourceChange> changes,
                                    bool keeps_update_order) {
  open_tables_.clear();
  TimeSlice time_slice(attempt_.loop.event_loop, TimeSlice::Mode::kUnthrottled);
  for (const SourceChange& change : changes) {
    if (change.kind == SourceChange::Kind::kProgress || change.lsn < attempt_.state.applied_lsn() ||
        change.lsn == attempt_.state.skip_lsn())
      continue;
    if (change.kind == SourceChange::Kind::kTruncate) {
      co_await apply_truncation(change);
    } else if (OpenTable* table = co_await open_table(change.relations[0], change.lsn)) {
      co_await apply_row_change(*table, change, keeps_update_order);
    }
    co_await time_slice.yield_if_expired();
  }
  co_await write_pending_rows();
}

}  // namespace tessera
