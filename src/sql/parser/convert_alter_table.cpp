#include <map>

#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

using Kind = ast::AlterAction::Kind;

std::string_view describe_unsupported_action(AlterTableType type) {
  if (type >= AT_EnableRule && type <= AT_DisableRule) return "ENABLE or DISABLE RULE";
  if (type >= AT_AddInherit && type <= AT_DropOf) return "INHERIT or OF";
  if (type == AT_DetachPartitionFinalize) return "DETACH PARTITION ... FINALIZE";
  switch (type) {
    case AT_SetCompression:
      return "SET COMPRESSION";
    case AT_ClusterOn:
    case AT_DropCluster:
      return "CLUSTER";
    case AT_SetAccessMethod:
      return "SET ACCESS METHOD";
    case AT_SetTableSpace:
      return "SET TABLESPACE";
    case AT_DropOids:
      return "SET WITHOUT OIDS";
    default:
      return "OPTIONS";
  }
}

Kind convert_action_kind(const AlterTableCmd& command) {
  constexpr std::pair<AlterTableType, Kind> kKinds[] = {
      {AT_AddColumn, Kind::kAddColumn},
      {AT_AttachPartition, Kind::kAttachPartition},
      {AT_DetachPartition, Kind::kDetachPartition},
      {AT_DropNotNull, Kind::kDropNotNull},
      {AT_SetNotNull, Kind::kSetNotNull},
      {AT_DropExpression, Kind::kDropExpression},
      {AT_SetStatistics, Kind::kTuneColumn},
      {AT_SetStorage, Kind::kTuneColumn},
      {AT_SetOptions, Kind::kSetColumnOptions},
      {AT_ResetOptions, Kind::kResetColumnOptions},
      {AT_DropColumn, Kind::kDropColumn},
      {AT_AddConstraint, Kind::kAddConstraint},
      {AT_AlterConstraint, Kind::kAlterConstraint},
      {AT_ValidateConstraint, Kind::kValidateConstraint},
      {AT_DropConstraint, Kind::kDropConstraint},
      {AT_AlterColumnType, Kind::kAlterType},
      {AT_ChangeOwner, Kind::kSetOwner},
      {AT_SetLogged, Kind::kSetLogged},
      {AT_SetUnLogged, Kind::kSetUnlogged},
      {AT_ReplicaIdentity, Kind::kSetReplicaIdentity},
      {AT_SetRelOptions, Kind::kSetOptions},
      {AT_ResetRelOptions, Kind::kResetOptions},
      {AT_EnableRowSecurity, Kind::kEnableRowSecurity},
      {AT_DisableRowSecurity, Kind::kEnableRowSecurity},
      {AT_ForceRowSecurity, Kind::kForceRowSecurity},
      {AT_NoForceRowSecurity, Kind::kForceRowSecurity},
      {AT_AddIdentity, Kind::kAddIdentity},
      {AT_SetIdentity, Kind::kSetIdentity},
      {AT_DropIdentity, Kind::kDropIdentity}};
  if (command.subtype >= AT_EnableTrig && command.subtype <= AT_DisableTrigUser)
    return Kind::kSetTriggerMode;
  if (command.subtype == AT_ColumnDefault) {
    return command.def != nullptr ? Kind::kSetDefault : Kind::kDropDefault;
  }
  for (const auto& [type, kind] : kKinds) {
    if (type == command.subtype) return kind;
  }
  throw_unsupported(
      fmt::format("ALTER TABLE with {}", describe_unsupported_action(command.subtype)));
}

char convert_firing_mode(AlterTableType type) {
  if (type == AT_EnableAlwaysTrig) return 'A';
  if (type == AT_EnableReplicaTrig) return 'R';
  return type == AT_EnableTrig || type == AT_EnableTrigAll || type == AT_EnableTrigUser ? 'O' : 'D';
}

ast::ColumnDefinition::Generation convert_identity(int generated_when) {
  using enum ast::ColumnDefinition::Generation;
  return generated_when == 'a' ? kIdentityAlways : kIdentityByDefault;
}

}  // namespace

ast::AlterStatement SchemaChangeConverter::convert_alter_table(const AlterTableStmt& node,
                                                               ast::ObjectKind kind) {
  ast::AlterStatement statement{
      .object = {kind, convert_table_name(*node.relation), node.missing_ok}};
  std::multimap<Kind, const AlterTableCmd*> commands;
  for (const ListCell& cell : get_cells(node.cmds)) {
    const auto& command = cast_node<AlterTableCmd>(cell.ptr_value);
    const Kind action_kind = convert_action_kind(command);
    // The actions that drop a property of a column run in their written order.
    const bool drops_property =
        action_kind >= Kind::kDropDefault && action_kind <= Kind::kDropIdentity;
    commands.emplace(drops_property ? Kind::kDropDefault : action_kind, &command);
  }
  for (const auto& [action_kind, command] : commands) add_action(*command, statement);
  return statement;
}

void SchemaChangeConverter::add_action(const AlterTableCmd& command,
                                       ast::AlterStatement& statement) {
  ast::AlterAction action{.kind = convert_action_kind(command),
                          .name = copy_optional_string(command.name),
                          .is_optional = command.missing_ok,
                          .is_cascading = command.behavior == DROP_CASCADE,
                          .is_negated = command.subtype == AT_DisableRowSecurity ||
                                        command.subtype == AT_NoForceRowSecurity};
  action.column.name.name = action.name;
  action.is_only = statement.object.name.is_only;
  convert_operands(command, statement.object.name.name, action);
  statement.actions.push_back(std::move(action));
}

void SchemaChangeConverter::convert_operands(const AlterTableCmd& command,
                                             std::string_view table_name,
                                             ast::AlterAction& action) {
  ast::ColumnDefinition& column = action.column;
  switch (action.kind) {
    case Kind::kAddColumn:
      column = converter_.convert_column_definition(cast_node<ColumnDef>(command.def), table_name,
                                                    action.constraints);
      action.name = column.name.name;
      return;
    case Kind::kAlterType: {
      const auto& definition = cast_node<ColumnDef>(command.def);
      const ast::ColumnDefinition converted =
          converter_.convert_column_definition(definition, table_name, action.constraints);
      column.type = converted.type;
      column.collation = converted.collation;
      // "serial" is not a type here.
      column.type.name = get_string(get_cells(definition.typeName->names).back());
      column.default_value = converter_.convert_optional_expression(definition.raw_default);
      return;
    }
    case Kind::kSetDefault:
      column.default_value = converter_.convert_expression(command.def);
      return;
    case Kind::kAddIdentity:
      column.generation = convert_identity(cast_node<Constraint>(command.def).generated_when);
      column.sequence_options =
          converter_.convert_identity_options(cast_node<Constraint>(command.def).options);
      return;
    case Kind::kSetIdentity:
      for (ast::Option& option : convert_options(&cast_node<List>(command.def))) {
        if (option.name == "generated") {
          column.generation = convert_identity(std::stoi(option.value.value_or("0")));
        } else {
          column.sequence_options.push_back(std::move(option));
        }
      }
      return;
    case Kind::kAddConstraint: {
      const auto& constraint = cast_node<Constraint>(command.def);
      return converter_.add_constraint(constraint, convert_names(constraint.keys), table_name,
                                       action.constraints);
    }
    case Kind::kAlterConstraint: {
      const auto& constraint = cast_node<Constraint>(command.def);
      action.name = constraint.conname;
      action.is_deferrable = constraint.deferrable;
      action.is_initially_deferred = constraint.initdeferred;
      return;
    }
    case Kind::kSetColumnOptions:
    case Kind::kResetColumnOptions:
    case Kind::kSetOptions:
    case Kind::kResetOptions:
      action.options = convert_options(&cast_node<List>(command.def));
      return;
    case Kind::kSetReplicaIdentity:
      action.replica_identity = cast_node<ReplicaIdentityStmt>(command.def).identity_type;
      action.name = copy_optional_string(cast_node<ReplicaIdentityStmt>(command.def).name);
    case Kind::kSetTriggerMode:
      action.firing_mode = convert_firing_mode(command.subtype);
      action.is_cascading =
          command.subtype == AT_EnableTrigAll || command.subtype == AT_DisableTrigAll;
      return;
    case Kind::kAttachPartition:
    case Kind::kDetachPartition: {
      const auto& definition = cast_node<PartitionCmd>(command.def);
      if (definition.concurrent) throw_unsupported("DETACH PARTITION ... CONCURRENTLY");
      ast::PartitionLink& link = action.partition.emplace(convert_table_name(*definition.name));
      if (definition.bound != nullptr)
        link.bound = converter_.convert_partition_bound(*definition.bound);
      return;
    }
    case Kind::kSetOwner:
      action.name = convert_role(*command.newowner);
      return;
    default:
      return;
  }
}

}  // namespace tessera::raw_tree
