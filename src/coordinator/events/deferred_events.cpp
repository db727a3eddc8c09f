#include "coordinator/events/deferred_events.h"

#include "catalog/table_indexes.h"
#include "catalog/triggers.h"
#include "coordinator/events/foreign_keys/enforcement.h"
#include "coordinator/events/foreign_keys/key_definition.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

[[noreturn]] void throw_not_deferrable(std::string_view name) {
  throw SqlError(SqlState::kWrongObjectType, R"(constraint "{}" is not deferrable)", name);
}

// Returns the OIDs of the foreign keys and indexes that are called `name`, in the first schema that
// has such a constraint.
Task<std::vector<uint32_t>> resolve_constraint(SessionContext& session,
                                               std::span<const DescriptorPtr> entries,
                                               const ast::TableName& name,
                                               bool must_be_deferrable) {
  co_await session.catalog.check_schema(name);
  for (const std::string& schema :
       name.schema.empty() ? session.catalog.get_search_path() : std::span(&name.schema, 1)) {
    bool is_found = false;
    std::vector<uint32_t> oids;
    for (const DescriptorPtr& table : entries) {
      if (const TriggerDescriptor* trigger = find_trigger(*table, name.name);
          table->schema == schema && trigger != nullptr && trigger->is_constraint) {
        if (must_be_deferrable && trigger->timing == ConstraintTiming::kNotDeferrable)
          throw_not_deferrable(name.name);
        is_found = true;
        oids.push_back(trigger->oid);
      }
      if (table->schema != schema || !has_constraint(*table, name.name)) continue;
      const ForeignKey* key = find_foreign_key(*table, name.name);
      const IndexDescriptor* index = find_index(*table, name.name);
      if (must_be_deferrable &&
          (key == nullptr || key->timing == ConstraintTiming::kNotDeferrable) &&
          (index == nullptr || !index->is_deferrable())) {
        throw_not_deferrable(name.name);
      }
      is_found = true;
      if (key != nullptr) oids.push_back(key->oid);
      if (index != nullptr) oids.push_back(index->oid);
    }
    if (is_found) co_return oids;
  }
  throw SqlError(SqlState::kUndefinedObject, R"(constraint "{}" does not exist)", name.name);
}

}  // namespace

const std::shared_ptr<SpillFile>& DeferredEvents::open_key_file() {
  if (!file_) {
    file_ = session_.loop.spill_storage->create_file(
        create_spill_quota(session_.settings.get_values().temp_file_limit));
  }
  return file_;
}

void DeferredEvents::reject_pending_events(const RelationDescriptor& table,
                                           std::string_view command) const {
  if (!foreign_key_checks_.has_checks(table) && !triggers_.has_events(table)) return;
  throw SqlError(SqlState::kObjectInUse, R"(cannot {} "{}" because it has pending trigger events)",
                 command, table.name)
      .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first.");
}

Task<> DeferredEvents::set_constraints(const ast::SetConstraintsStatement& statement) {
  if (statement.constraints.empty()) {
    foreign_key_checks_.get_modes() = {.for_all = statement.is_deferred};
  } else {
    const std::vector<DescriptorPtr> entries = co_await session_.catalog.list_entries();
    for (const ast::TableName& name : statement.constraints) {
      const std::vector<uint32_t> oids =
          co_await resolve_constraint(session_, entries, name, statement.is_deferred);
      for (const uint32_t oid : oids)
        foreign_key_checks_.get_modes().by_oid[oid] = statement.is_deferred;
    }
  }
  co_await deferrable_keys_.verify_pending_keys(/*includes_deferred=*/false);
  co_await run_foreign_key_checks();
  co_await triggers_.run_immediate_events();
}

Task<> DeferredEvents::run_all_events() {
  foreign_key_checks_.get_modes() = {.for_all = false};
  co_await run_foreign_key_checks();
  co_await deferrable_keys_.verify_pending_keys(/*includes_deferred=*/true);
  co_await triggers_.run_immediate_events();
}

Task<> DeferredEvents::run_foreign_key_checks() {
  const NestedStatementScope scope(session_, StatementCaller::kCommand);
  ForeignKeyEnforcer enforcer(session_);
  for (ReferenceChange& check : foreign_key_checks_.take_immediate_checks())
    co_await run_hiding_row_values(session_, enforcer.run_deferred_check(std::move(check)));
}

void DeferredEvents::end_transaction() {
  foreign_key_checks_ = {};
  deferrable_keys_.end_transaction();
  triggers_.restore_mark({});
  file_.reset();
}

}  // namespace tessera
