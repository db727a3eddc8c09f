#include "coordinator/execution/portal_plan.h"

#include <algorithm>

#include "coordinator/commands/ddl/table_loader.h"

namespace tessera {
namespace {

// Whether `declared` describes the rows that the portal's snapshot has in the storage of `current`.
bool is_definition_usable(const SessionCatalog& catalog, const RelationDescriptor& declared,
                          const RelationDescriptor& current) {
  // The portal's table lock excludes a later change of the columns by another transaction.
  return current.id == declared.id && current.placement == declared.placement &&
         current.primary_key == declared.primary_key &&
         current.primary_key_index_id == declared.primary_key_index_id &&
         current.lock_revocation_count == declared.lock_revocation_count &&
         (catalog.has_changed_entry(declared) || current.columns == declared.columns);
}

// Returns `declared` with the version of `current`, and with the indexes that are valid in both. A
// later index has no entries in the portal's snapshot.
DescriptorPtr merge_definitions(const RelationDescriptor& declared,
                                const RelationDescriptor& current) {
  const auto merged = std::make_shared<RelationDescriptor>(declared);
  merged->version = current.version;
  std::erase_if(merged->indexes, [&](const IndexDescriptor& index) {
    const auto found = std::ranges::find(current.indexes, index.id, &IndexDescriptor::id);
    return index.state != IndexState::kValid || found == current.indexes.end() ||
           found->state != IndexState::kValid;
  });
  return merged;
}

}  // namespace

void reject_changed_relations(const SessionCatalog& catalog, const CompiledStatement& declared) {
  for (const DescriptorPtr& relation : declared.relations) {
    if (!catalog.has_changed_entry(*relation)) continue;
    throw SqlError(SqlState::kObjectInUse,
                   R"(relation "{}" was dropped, truncated or altered while a cursor was using it)",
                   relation->name);
  }
}

Task<bool> try_refresh_portal_plan(SessionContext& session, StatementCompiler& compiler,
                                   Portal& portal, bool locks_on_demand) {
  PreparedStatement& statement = *portal.statement;
  const std::shared_ptr<const CompiledStatement> declared = statement.compiled;
  if (!session.access_share_locks.try_lock_tables(declared->locked_relations))
    co_await session.access_share_locks.lock_tables(declared->locked_relations);
  std::vector<DescriptorPtr> relations = declared->relations;
  for (DescriptorPtr& relation : relations) {
    if (relation->kind != RelationKind::kTable || relation->version == 0) continue;
    const DescriptorPtr current = co_await session.catalog.find_object(relation->oid);
    if (!current || !is_definition_usable(session.catalog, *relation, *current)) {
      reject_changed_relations(session.catalog, *declared);
      co_return false;
    }
    if (current->version != relation->version) relation = merge_definitions(*relation, *current);
  }
  locks_on_demand |= declared->locks_on_demand;
  if (relations != declared->relations || locks_on_demand != declared->locks_on_demand) {
    statement.compiled = co_await compiler.compile_with_relations(
        *declared, std::move(relations), *portal.binding_settings, locks_on_demand,
        portal.is_cursor);
  }
  co_return true;
}

Task<> exclude_indexes_after_snapshot(SessionContext& session, StatementCompiler& compiler,
                                      Portal& portal,
                                      std::span<const RelationId> outdated_index_ids) {
  const uint32_t command_id = session.statement->inherited_snapshot->command_id;
  const auto is_created_later = [&](RelationId id) {
    return command_id != 0 &&
           session.transaction.get_distributed_transaction().is_created_since(id, command_id);
  };
  const auto is_excluded = [&](const IndexDescriptor& index) {
    return is_created_later(index.id) || std::ranges::count(outdated_index_ids, index.id) > 0;
  };
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  // acquire_function_snapshot refuses such a plan.
  if (compiled->plan->takes_locks) co_return;
  std::vector<DescriptorPtr> relations = compiled->relations;
  for (DescriptorPtr& relation : relations) {
    // record_rewrite_origin does not mark a table whose indexes cannot be loaded.
    if (is_created_later(relation->id) &&
        (relation->origin.is_rewrite || !can_load_indexes(relation->indexes))) {
      throw SqlError(SqlState::kObjectInUse,
                     R"(table "{}" was rewritten after the snapshot of the calling statement)",
                     relation->name);
    }
    if (std::ranges::none_of(relation->indexes, is_excluded)) continue;
    const auto reduced = std::make_shared<RelationDescriptor>(*relation);
    std::erase_if(reduced->indexes, is_excluded);
    relation = reduced;
  }
  if (relations == compiled->relations) co_return;
  const std::span<const std::string> search_path = session.catalog.get_search_path();
  const BindingSettings settings{std::vector(search_path.begin(), search_path.end()),
                                 session.transaction.get_format_context()};
  // The routine keeps the original for its later calls.
  portal.statement = std::make_shared<PreparedStatement>(*portal.statement);
  portal.statement->compiled = co_await compiler.compile_with_relations(
      *compiled, std::move(relations), settings, compiled->locks_on_demand, portal.is_cursor);
}

}  // namespace tessera
