
#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/drop.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/policy_ddl.h"
#include "coordinator/commands/ddl/table_alteration.h"
#include "coordinator/commands/ddl/table_constraints.h"
#include "coordinator/commands/indexes/index_ddl.h"
#include "coordinator/commands/partitions/partition_ddl.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/view_binder.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// Takes kOnlineChangeLock on all shards of `table`, instead of only the first. They then pass the
// replica barrier, so no abandonment loses the writes that have made the rows valid.
Task<> enlist_table_shards(SessionContext& session, const RelationDescriptor& table) {
  co_await session.access_share_locks.lock_table(table);
  co_await lock_on_shards(session, table, {kOnlineChangeLock});
  ShardRequest request = make_lock_request(session, table, {LockMode::kShare});
  request.relation_lock = {kOnlineChangeLock};
  co_await run_lock_request(session, std::move(request));
}

// Removes and returns the checks of descendants that have the name of one in `constraints`, which
// replaces them.
std::vector<CheckConstraint> take_partition_checks(RelationDescriptor& table,
                                                   const ast::TableConstraints& constraints) {
  const auto is_replaced = [&](const CheckConstraint& check) {
    return !table.is_covered(check.partition_oid) &&
           std::ranges::count(constraints.checks, check.name, &ast::CheckConstraint::name) > 0;
  };
  std::vector<CheckConstraint> checks;
  std::ranges::copy_if(table.check_constraints, std::back_inserter(checks), is_replaced);
  std::erase_if(table.check_constraints, is_replaced);
  return checks;
}

}  // namespace

SqlError make_undefined_constraint_error(const RelationDescriptor& table, std::string_view name) {
  return {SqlState::kUndefinedObject, R"(constraint "{}" of relation "{}" does not exist)", name,
          table.name};
}

Task<> TableAlteration::add_index_constraint(const ast::IndexConstraint& constraint) {
  const IndexDescriptor* index = find_index(table_, constraint.index_name);
  if (index == nullptr && constraint.index_name != table_.primary_key_name) {
    throw SqlError(SqlState::kUndefinedObject, R"(table "{}" has no index "{}")", table_.name,
                   constraint.index_name);
  }
  if (index == nullptr || index->is_constraint || index->state != IndexState::kValid) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(index "{}" is not valid, or already belongs to a constraint)",
                   constraint.index_name);
  }
  ast::TableConstraints primary_key;
  ast::PrimaryKeyConstraint& key = primary_key.primary_key.emplace();
  key.name = constraint.name.empty() ? index->name : constraint.name;
  key.storage_options = index->storage_options;
  for (const auto& [column, expression, is_descending, has_nulls_first, operator_class, collation,
                    tests_overlap] : index->keys) {
    if (!index->is_unique || !index->predicate.empty() || !column || is_descending ||
        has_nulls_first || !collation.empty() || operator_class.ends_with("_pattern_ops")) {
      throw SqlError(SqlState::kWrongObjectType, R"(index "{}" cannot implement a constraint)",
                     index->name)
          .with_detail(
              "It must be unique, and have only columns in the default order, and no predicate.");
    }
    key.columns.push_back(table_.columns[*column].name);
  }
  if (has_constraint(table_, key.name)) {
    throw SqlError(SqlState::kDuplicateObject,
                   R"(constraint "{}" for relation "{}" already exists)", key.name, table_.name);
  }
  const auto position = static_cast<uint32_t>(index - table_.indexes.data());
  if (!constraint.is_primary_key) {
    table_.indexes[position].name = key.name;
    table_.indexes[position].is_constraint = true;
    co_return;
  }
  co_await store_changes();
  const DescriptorPtr original = stored_;
  stored_ = co_await remove_table_index(session_, stored_, position);
  co_await reload_table();
  // Foreign keys, comments and regclass constants refer to the index by its OID.
  table_.primary_key_oid = original->indexes[position].oid;
  table_.comments = original->comments;
  co_await add_constraints(primary_key);
}

Task<> TableAlteration::add_constraints(const ast::TableConstraints& constraints) {
  if (constraints.index_constraint)
    co_return co_await add_index_constraint(*constraints.index_constraint);
  if (constraints.primary_key && table_.is_partition()) {
    co_await store_changes();
    co_await add_partition_primary_key(session_, stored_, *constraints.primary_key);
    co_await reload_table();
    ast::TableConstraints other_constraints = constraints;
    other_constraints.primary_key.reset();
    co_return co_await add_constraints(other_constraints);
  }
  const std::vector<CheckConstraint> merged_checks = take_partition_checks(table_, constraints);
  const std::vector<CheckConstraint> old_checks = table_.check_constraints;
  co_await run_unauthorized_binding(session_, [&](const BindingContext& context) {
    bind_constraints(constraints, context, table_);
  });
  for (const CheckConstraint& check : table_.check_constraints) {
    if (check.is_validated && std::ranges::count(old_checks, check) == 0)
      add_check_test(check, /*is_enforced=*/false);
  }
  for (const CheckConstraint& merged : merged_checks) {
    if (std::ranges::find(table_.check_constraints, merged.name, &CheckConstraint::name)
            ->expression != merged.expression) {
      throw SqlError(SqlState::kDuplicateObject,
                     R"(constraint "{}" of a partition of "{}" has another condition)", merged.name,
                     table_.name);
    }
  }
  if (constraints.primary_key) {
    co_await name_primary_key(session_, constraints, table_, stored_->primary_key_name);
    // Rows are stored by their primary key.
    needs_rewrite_ = true;
  }
  co_await store_changes();
  co_await add_enforcing_constraints(session_, stored_, constraints);
  co_await reload_table();
}

void TableAlteration::add_check_test(const CheckConstraint& check, bool is_enforced) {
  SqlError error(SqlState::kCheckViolation,
                 R"(check constraint "{}" of relation "{}" is violated by some row)", check.name,
                 table_.name);
  error.constraint_name = check.name;
  row_tests_.push_back(
      {fmt::format("({}) IS FALSE", expand_with_exact_calls(table_, check.expression)),
       std::move(error), is_enforced});
}

Task<> TableAlteration::drop_constraint(const ast::AlterAction& action) {
  const std::string& name = action.name;
  if (!has_constraint(table_, name)) {
    SqlError error = make_undefined_constraint_error(table_, name);
    if (!action.is_optional) throw error;
    error.sqlstate = SqlState::kSuccessfulCompletion;
    co_return send_skip_notice(session_, std::move(error));
  }
  const auto has_name = [&](const auto& constraint) { return constraint.name == name; };
  if (std::erase_if(table_.check_constraints, has_name) > 0) co_return;
  if (name == table_.primary_key_name) co_return co_await drop_primary_key(action.is_cascading);
  if (std::ranges::none_of(table_.foreign_keys, has_name)) {
    co_return co_await drop_index(name, action.is_cascading);
  }
  co_await store_changes();
  co_await replace_foreign_key(session_, stored_, name, std::nullopt);
  co_await reload_table();
}

Task<> TableAlteration::drop_primary_key(bool is_cascading) {
  std::string object =
      fmt::format("constraint {} on {}", table_.primary_key_name, describe_entry(table_));
  const std::vector<DescriptorPtr> dependents = co_await find_dependents(session_, table_);
  if (!dependents.empty() || !table_.policies.empty()) {
    co_await store_changes();
    DropCascade cascade(is_cascading);
    std::vector<DescriptorPtr> dropped_views;
    for (const DescriptorPtr& view : dependents) {
      if (view->get_view().query.empty()) continue;
      const std::vector<DescriptorPtr> sources = co_await load_query_entries(session_, view);
      if (!depends_on_primary_key(session_.create_binding_context(sources), *view, table_))
        continue;
      if (!co_await session_.catalog.lock_entry(get_oid_key(*view))) continue;
      cascade.add_dependent(describe_entry(*view), object);
      dropped_views.push_back(view);
    }
    co_await drop_entries(session_, std::move(dropped_views), cascade);
    co_await reload_table();
    co_await drop_primary_key_policies(session_, stored_, object, cascade);
    cascade.send_notice(session_);
    co_await reload_table();
    co_await drop_index_dependents(session_, stored_, table_.primary_key_oid,
                                   table_.primary_key_name, is_cascading);
    co_await reload_table();
  }
  table_.primary_key.clear();
  table_.primary_key_name.clear();
  table_.primary_key_options.clear();
  const uint32_t index_oid = std::exchange(table_.primary_key_oid, 0);
  needs_rewrite_ = true;
  if (table_.referencing_keys.empty()) co_return;
  co_await store_changes();
  co_await drop_unindexed_foreign_keys(session_, stored_, index_oid, std::move(object),
                                       is_cascading);
  co_await reload_table();
}

Task<> TableAlteration::drop_index(std::string name, bool is_cascading) {
  co_await store_changes();
  co_await drop_index_dependents(session_, stored_, find_index(table_, name)->oid, name,
                                 is_cascading);
  co_await reload_table();
  const auto position = static_cast<uint32_t>(find_index(table_, name) - table_.indexes.data());
  const uint32_t index_oid = table_.indexes[position].oid;
  stored_ = co_await remove_table_index(session_, stored_, position);
  co_await drop_unindexed_foreign_keys(session_, stored_, index_oid, "index " + name, is_cascading);
  co_await reload_table();
}

Task<> TableAlteration::change_constraint(const ast::AlterAction& action) {
  if (!has_constraint(table_, action.name))
    throw make_undefined_constraint_error(table_, action.name);
  const bool is_validation = action.kind == ast::AlterAction::Kind::kValidateConstraint;
  const auto check =
      std::ranges::find(table_.check_constraints, action.name, &CheckConstraint::name);
  if (is_validation && check != table_.check_constraints.end()) {
    if (std::exchange(check->is_validated, true)) co_return;
    add_check_test(*check, /*is_enforced=*/true);
    co_return co_await enlist_table_shards(session_, *stored_);
  }
  co_await store_changes();
  const auto stored_key = std::ranges::find(table_.foreign_keys, action.name, &ForeignKey::name);
  if (stored_key == table_.foreign_keys.end()) {
    throw SqlError(SqlState::kWrongObjectType,
                   R"(constraint "{}" of relation "{}" is not a foreign key{} constraint)",
                   action.name, table_.name, is_validation ? " or check" : "");
  }
  ForeignKey key = *stored_key;
  if (is_validation) {
    key.is_validated = true;
  } else {
    key.timing = action.is_initially_deferred ? ConstraintTiming::kDeferred
                 : action.is_deferrable       ? ConstraintTiming::kImmediate
                                              : ConstraintTiming::kNotDeferrable;
  }
  co_await replace_foreign_key(session_, stored_, action.name, std::move(key));
  co_await reload_table();
}

}  // namespace tessera
