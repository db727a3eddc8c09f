#include "coordinator/schema/catalog/stale_names.h"

#include "catalog/partition_tables.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/access_control/role_directory.h"

namespace tessera {
namespace {

Task<std::vector<DescriptorPtr>> find_shadowed_entries(SessionContext& session,
                                                       std::vector<QualifiedName> names) {
  // No role can have this name.
  std::erase_if(names, [](const QualifiedName& name) { return name.schema == "public"; });
  std::vector<DescriptorPtr> entries;
  if (names.empty()) co_return entries;
  const auto roles = co_await session.access.load_roles();
  std::erase_if(
      names, [&](const QualifiedName& name) { return roles->find_role(name.schema) == nullptr; });
  if (names.empty()) co_return entries;
  entries = co_await session.catalog.list_entries();
  project_listed_partitions(entries);
  std::erase_if(entries, [&](const DescriptorPtr& entry) {
    return std::ranges::none_of(names, [&](const QualifiedName& name) {
      return name.name == entry->name && name.schema != entry->schema;
    });
  });
  co_return entries;
}

}  // namespace

Task<> reject_stale_names(SessionContext& session) {
  SessionCatalog& catalog = session.catalog;
  const std::vector<DescriptorPtr> entries =
      co_await find_shadowed_entries(session, catalog.take_new_names());
  for (const DescriptorPtr& entry : entries) {
    if (entry->kind != RelationKind::kTable ||
        entry->persistence == RelationPersistence::kTemporary)
      continue;
    const DescriptorPtr table = co_await catalog.lock_entry(get_oid_key(*entry));
    if (table) co_await invalidate_table_plans(session, table);
  }
}

}  // namespace tessera
