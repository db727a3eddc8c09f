#include "coordinator/ddl/dependencies.h"

#include <absl/strings/str_join.h>
#include "coordinator/catalog/stored_sql.h"

namespace tessera {

Task<> add_dependent(SessionContext& session, QualifiedName name, QualifiedName dependent) {
  const DescriptorPtr entry = co_await session.catalog.lock_entry(session.catalog.make_key(name));
  if (!entry) throw make_undefined_table_error(make_table_name(name));
  if (std::ranges::count(entry->dependents, dependent) > 0) co_return;
  RelationDescriptor changed = *entry;
  changed.dependents.push_back(std::move(dependent));
  co_await session.catalog.replace_entry(*entry, std::move(changed));
}

Task<> remove_dependent(SessionContext& session, QualifiedName name, QualifiedName dependent) {
  const DescriptorPtr entry = co_await session.catalog.lock_entry(session.catalog.make_key(name));
  if (!entry) co_return;
  RelationDescriptor changed = *entry;
  if (std::erase(changed.dependents, dependent) == 0) co_return;
  co_await session.catalog.replace_entry(*entry, std::move(changed));
}

Task<std::vector<DescriptorPtr>> lock_dependent_views(SessionContext& session,
                                                      const RelationDescriptor& relation,
                                                      std::optional<uint32_t> column_index) {
  std::vector<DescriptorPtr> views;
  for (const QualifiedName& name : relation.dependents) {
    DescriptorPtr view = co_await session.catalog.lock_entry(session.catalog.make_key(name));
    if (!view) continue;
    const auto source =
        std::ranges::find(view->view_sources, relation.get_qualified_name(), &ViewSource::relation);
    if (source == view->view_sources.end()) continue;
    if (!column_index || std::ranges::count(source->used_columns, *column_index) > 0) {
      views.push_back(std::move(view));
    }
  }
  co_return views;
}

Task<std::vector<DescriptorPtr>> lock_schema_contents(SessionContext& session,
                                                      const RelationDescriptor& schema) {
  const auto is_content = [&](const RelationDescriptor& entry) {
    return entry.schema == schema.name && entry.kind != RelationKind::kIndex &&
           (!entry.sequence || entry.sequence->owner_table.empty());
  };
  co_return co_await session.catalog.lock_entries(schema.database_oid, is_content);
}

Task<> update_dependent_views(SessionContext& session, const RelationDescriptor& old_relation,
                              const RelationDescriptor& new_relation) {
  const std::vector<DescriptorPtr> views = co_await lock_dependent_views(session, old_relation);
  for (const DescriptorPtr& view : views) {
    RelationDescriptor changed = *view;
    follow_source_change(changed, old_relation, new_relation);
    co_await session.catalog.replace_entry(*view, std::move(changed));
  }
}

void DropCascade::add_dependent(std::string dependent, std::string_view object) {
  if (!is_cascading_) {
    throw SqlError(SqlState::kDependentObjectsStillExist,
                   "cannot drop {} because other objects depend on it", object)
        .with_detail(fmt::format("{} depends on {}", dependent, object))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
  }
  dependents_.push_back("drop cascades to " + std::move(dependent));
}

void DropCascade::send_notice(SessionContext& session) const {
  constexpr size_t kMaxListedCount = 100;
  if (dependents_.empty()) return;
  SqlError notice(SqlState::kSuccessfulCompletion, "{}", dependents_.front());
  if (dependents_.size() > 1) {
    notice.message = fmt::format("drop cascades to {} other objects", dependents_.size());
    notice.detail = absl::StrJoin(
        std::span(dependents_).first(std::min(dependents_.size(), kMaxListedCount)), "\n");
  }
  session.send_notice(NoticeSeverity::kNotice, notice);
}

}  // namespace tessera
