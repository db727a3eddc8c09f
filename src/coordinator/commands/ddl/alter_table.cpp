#include "coordinator/commands/ddl/alter_table.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/entry_types.h"
#include "catalog/row_expiry.h"
#include "coordinator/commands/ddl/composite_types.h"
#include "coordinator/commands/ddl/domains.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_alteration.h"
#include "coordinator/commands/ddl/table_options.h"
#include "coordinator/commands/ddl/trigger_ddl.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/commands/partitions/attachment.h"
#include "coordinator/commands/partitions/partition_ddl.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/scope.h"
#include "sql/binder/table_definition.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

using Kind = ast::AlterAction::Kind;

// `kind` is kSetLogged or kSetUnlogged.
void set_persistence(Kind kind, RelationDescriptor& relation) {
  if (relation.persistence == RelationPersistence::kTemporary) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   R"(cannot change logged status of table "{}" because it is temporary)",
                   relation.name);
  }
  relation.persistence =
      kind == Kind::kSetLogged ? RelationPersistence::kPermanent : RelationPersistence::kUnlogged;
}

Task<> alter_other_object(SessionContext& session, DescriptorPtr entry,
                          std::span<const ast::AlterAction> actions) {
  RelationDescriptor changed = *entry;
  for (const ast::AlterAction& action : actions) {
    const bool is_option = action.kind == Kind::kSetOptions || action.kind == Kind::kResetOptions;
    const bool is_default = action.kind == Kind::kSetDefault || action.kind == Kind::kDropDefault;
    const bool is_view = entry->kind == RelationKind::kView;
    if (action.kind == Kind::kSetOwner) continue;
    if (is_option && is_view) {
      apply_relation_options(action.options, action.kind == Kind::kResetOptions, changed);
    } else if (entry->kind == RelationKind::kSequence &&
               (action.kind == Kind::kSetLogged || action.kind == Kind::kSetUnlogged)) {
      set_persistence(action.kind, changed);
    } else {
      const bool is_valid =
          (is_default && is_view) || (entry->kind == RelationKind::kIndex && is_option);
      throw SqlError(is_valid ? SqlState::kFeatureNotSupported : SqlState::kWrongObjectType,
                     "this ALTER action cannot be performed on {}", describe_entry(*entry));
    }
  }
  if (changed != *entry) co_await session.catalog.replace_entry(*entry, std::move(changed));
}

bool uses_whole_row(const IndexDescriptor& index) {
  return mentions_whole_row(index.predicate) ||
         std::ranges::any_of(index.keys, mentions_whole_row, &IndexKey::expression);
}

// Gives the copies of the functions that `table` calls its current row type, so that its
// expressions bind before follow_row_type_change has updated the functions themselves.
void adopt_own_row_type(RelationDescriptor& table) {
  for (ObjectReference& reference : table.references) {
    if (reference.encoded_routine.empty()) continue;
    RelationDescriptor routine = decode_relation_descriptor(reference.encoded_routine);
    if (!uses_entry_type(routine, table)) continue;
    replace_used_type(intern_row_type(table), routine);
    reference.encoded_routine = encode_relation_descriptor(routine);
  }
}

}  // namespace

Task<> alter_object(SessionContext& session, const ast::AlterStatement& statement) {
  const ast::PartitionLink* link = statement.actions.empty() || !statement.actions[0].partition
                                       ? nullptr
                                       : &statement.actions[0].partition.value();
  if (link != nullptr && statement.object.kind == ast::ObjectKind::kIndex)
    co_return co_await attach_partition_index(session, statement.object.name, link->table);
  DescriptorPtr entry = co_await lock_object(session, statement.object, /*requires_kind=*/false);
  if (!entry) co_return;
  if (const TypeId type = entry->get_defined_type(); type != TypeId::kNone) {
    if (is_domain_type(type) && statement.object.kind == ast::ObjectKind::kDomain)
      co_return co_await alter_domain(session, std::move(entry), statement.actions[0]);
    if (is_composite_type(type))
      co_return co_await alter_composite_type(session, std::move(entry), statement.actions);
  }
  if (entry->kind != RelationKind::kTable) {
    co_return co_await alter_other_object(session, std::move(entry), statement.actions);
  }
  for (const ast::AlterAction& action : statement.actions) {
    constexpr Kind kViewKinds[] = {Kind::kSetOwner, Kind::kSetOptions, Kind::kResetOptions,
                                   Kind::kTuneColumn};
    if (std::ranges::count(kViewKinds, action.kind) == 0)
      reject_materialized_view(*entry, "this ALTER action");
  }
  if (link != nullptr) {
    co_return co_await (statement.actions[0].kind == Kind::kAttachPartition
                            ? attach_partition(session, std::move(entry), *link)
                            : detach_partition(session, std::move(entry), link->table));
  }
  co_await alter_table(session, std::move(entry), statement.actions);
}

Task<> alter_table(SessionContext& session, DescriptorPtr table,
                   std::span<const ast::AlterAction> actions) {
  session.deferred_events.reject_pending_events(*table, "ALTER TABLE");
  for (const ast::AlterAction& action : actions) {
    if (table->partitioning) check_partition_action(*table, action);
  }
  TableAlteration alteration(session, std::move(table));
  co_await alteration.run_actions(actions);
}

Task<> TableAlteration::run_actions(std::span<const ast::AlterAction> actions) {
  auto*& command_snapshot = session_.statement->command_snapshot;
  const absl::Cleanup restore_snapshot =
      [&, outer = std::exchange(command_snapshot, &function_snapshot_)] {
        command_snapshot = outer;
      };
  for (size_t index = 0; index < actions.size(); ++index) {
    const Kind kind = actions[index].kind;
    if (table_.partitioning) apply_to_partitions(actions[index], table_);
    co_await run_action(actions[index]);
    if (index + 1 < actions.size() && actions[index + 1].kind == kind) continue;
    // An expression over several columns can be valid only once all have their new types.
    if (kind == Kind::kAlterType) {
      adopt_own_row_type(table_);
      const BindingContext overload_context = session_.create_binding_context({});
      if (co_await resolve_overloads(session_.catalog, table_, *stored_, overload_context)) {
        needs_rewrite_ = true;
        std::erase_if(row_tests_, [&](const RowTest& test) {
          return std::ranges::count(table_.check_constraints, test.error.constraint_name,
                                    &CheckConstraint::name) > 0;
        });
        for (const CheckConstraint& check : table_.check_constraints) {
          if (check.is_validated) add_check_test(check, /*is_enforced=*/false);
        }
      }
      co_await run_unauthorized_binding(session_, [&](const BindingContext& context) {
        validate_stored_expressions(context, table_);
        validate_retyped_indexes(context);
      });
    }
    // The values of new and converted columns must not depend on later actions.
    if (kind == Kind::kAlterType || kind == Kind::kAddColumn) co_await store_changes();
    for (const ast::TableConstraints* constraints : std::exchange(column_constraints_, {})) {
      co_await add_constraints(*constraints);
    }
  }
  parse_row_expiry(table_);
  co_await store_changes();
  const auto changes_row_type = [](Kind kind) {
    return kind == Kind::kAddColumn || kind == Kind::kDropColumn || kind == Kind::kAlterType;
  };
  if (std::ranges::any_of(actions, changes_row_type, &ast::AlterAction::kind))
    co_await follow_row_type_change(session_, stored_);
}

Task<> TableAlteration::run_action(const ast::AlterAction& action) {
  switch (action.kind) {
    case Kind::kDropConstraint:
      co_return co_await drop_constraint(action);
    case Kind::kDropColumn:
      co_return co_await drop_column(action);
    case Kind::kDropDefault:
    case Kind::kSetDefault:
      co_return co_await change_default(action);
    case Kind::kDropNotNull:
      co_return drop_not_null(get_column_index(action.name));
    case Kind::kDropExpression:
      co_return drop_expression(action);
    case Kind::kAlterType:
      co_return co_await change_column_type(action);
    case Kind::kAddColumn:
      co_return co_await add_column(action);
    case Kind::kSetNotNull:
      co_return set_not_null(get_column_index(action.name));
    case Kind::kAddIdentity:
      co_return co_await add_identity(action);
    case Kind::kAddConstraint:
      co_return co_await add_constraints(action.constraints);
    case Kind::kDropIdentity:
    case Kind::kSetIdentity:
      co_return co_await change_identity(action);
    case Kind::kSetColumnOptions:
    case Kind::kResetColumnOptions:
    case Kind::kTuneColumn: {
      const uint32_t index = get_column_index(action.name);
      for (const ast::Option& option : action.options) {
        apply_column_option(option, action.kind == Kind::kResetColumnOptions, index, table_);
      }
      co_return;
    }
    case Kind::kValidateConstraint:
    case Kind::kAlterConstraint:
      co_return co_await change_constraint(action);
    case Kind::kSetOptions:
    case Kind::kResetOptions:
      co_return apply_relation_options(action.options, action.kind == Kind::kResetOptions, table_);
    case Kind::kSetLogged:
    case Kind::kSetUnlogged:
      co_return co_await change_persistence(action.kind);
    case Kind::kSetReplicaIdentity:
      co_return set_replica_identity(action, table_);
    case Kind::kSetTriggerMode:
      co_return co_await set_trigger_mode(session_, action, table_);
    case Kind::kEnableRowSecurity:
      table_.has_row_security = !action.is_negated;
      co_return;
    case Kind::kForceRowSecurity:
      table_.forces_row_security = !action.is_negated;
      co_return;
    case Kind::kSetOwner:
      // change_owner runs it after the other actions.
    case Kind::kAttachPartition:
    case Kind::kDetachPartition:
      co_return;
  }
}

Task<> TableAlteration::change_persistence(Kind kind) {
  // As in PostgreSQL 15, it changes neither a partitioned table nor its partitions.
  if (table_.partitioning && !table_.is_partition()) co_return;
  const RelationPersistence old_persistence = table_.persistence;
  set_persistence(kind, table_);
  if (table_.persistence == old_persistence) co_return;
  if (kind == Kind::kSetUnlogged) co_await check_table_is_unpublished(session_, table_);
  // A logged table cannot reference an unlogged one.
  std::vector<uint32_t> linked_oids;
  if (kind == Kind::kSetLogged) {
    for (const ForeignKey& key : table_.foreign_keys)
      linked_oids.push_back(key.referenced_table_oid);
  } else {
    for (const ReferencingKey& key : table_.referencing_keys) linked_oids.push_back(key.table_oid);
  }
  std::erase(linked_oids, table_.oid);
  for (const uint32_t oid : linked_oids) {
    const DescriptorPtr linked_table =
        co_await session_.catalog.lock_entry(session_.catalog.make_oid_key(oid));
    if (!linked_table || linked_table->persistence != old_persistence) continue;
    throw SqlError(
        SqlState::kInvalidTableDefinition,
        R"(cannot change logged status of table "{}" because of a foreign key with table "{}")",
        table_.name, linked_table->name);
  }
  const std::vector<DescriptorPtr> sequences = co_await lock_owned_sequences(session_, table_);
  for (const DescriptorPtr& sequence : sequences) {
    RelationDescriptor changed = *sequence;
    set_persistence(kind, changed);
    co_await session_.catalog.replace_entry(*sequence, std::move(changed));
  }
}

Task<> TableAlteration::store_changes() {
  if (table_.columns != stored_->columns) adopt_own_row_type(table_);
  // The entries of an index on the whole row change with the set of columns.
  needs_rewrite_ |=
      std::ranges::any_of(table_.indexes, uses_whole_row) &&
      !std::ranges::equal(table_.columns, stored_->columns, {}, &ColumnDescriptor::is_dropped,
                          &ColumnDescriptor::is_dropped);
  if (std::exchange(needs_rewrite_, false)) {
    stored_ = co_await rewrite_table(session_, stored_, table_, "rewriting",
                                     std::exchange(new_values_, {}));
    co_await session_.deferred_events.verify_table_keys(stored_);
  } else if (table_ != *stored_) {
    stored_ = co_await store_table_version(session_, stored_, table_);
  }
  if (!std::ranges::all_of(row_tests_, &RowTest::is_enforced))
    co_await lock_table_rows(session_, *stored_, "validating the rows of");
  for (const RowTest& test : std::exchange(row_tests_, {})) co_await test_rows(test);
  for (const uint32_t index : std::exchange(retyped_columns_, {})) {
    co_await revalidate_foreign_keys(session_, stored_, index);
    co_await reload_table();
  }
  table_ = *stored_;
}

Task<> TableAlteration::reload_table() {
  stored_ = co_await session_.catalog.lock_entry(get_oid_key(*stored_));
  table_ = *stored_;
}

Task<> TableAlteration::test_rows(const RowTest& test) {
  const std::string query =
      fmt::format("SELECT FROM {}.{} WHERE {} LIMIT 1", format_name(stored_->schema),
                  format_name(stored_->name), test.condition);
  std::vector<DescriptorPtr> tables{stored_};
  const auto plan = co_await plan_definition_query(session_, query, std::move(tables));
  if (!co_await session_.transaction.run_plan(plan, {}, IsolationLevel::kReadCommitted)) co_return;
  SqlError error = test.error;
  error.schema_name = stored_->schema;
  error.table_name = stored_->name;
  throw error;
}

uint32_t TableAlteration::get_column_index(const std::string& name) const {
  if (const std::optional<uint32_t> index = table_.find_column(name)) return *index;
  if (is_system_column_name(name))
    throw SqlError(SqlState::kFeatureNotSupported, R"(cannot alter system column "{}")", name);
  throw make_undefined_column_error(table_, name);
}

}  // namespace tessera
