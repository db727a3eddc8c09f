#pragma once

#include "sql/parser/ast_schema_change.h"
// Last, because of PostgreSQL's macros.
#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {

// Returns nothing for a kind of object that is not supported.
std::optional<ast::ObjectKind> convert_object_kind(ObjectType type);
// `object` is a RangeVar, a String, a List of them, a TypeName or an ObjectWithArgs.
ast::ObjectName convert_object(Converter& converter, ast::ObjectKind kind, const void* object,
                               bool if_exists = false);
ast::RoutineSelector convert_routine_selector(Converter& converter, const ObjectWithArgs& node);
// Returns an empty string for CURRENT_USER and its synonyms.
std::string convert_role(const RoleSpec& role);
// Returns nothing unless `node` is a statement about roles or privileges.
std::optional<ast::SchemaChange> convert_access_change(Converter& converter, const Node* node);
// Returns nothing unless `node` is a statement about a text search configuration.
std::optional<ast::SearchConfigurationStatement> convert_search_configuration(const Node* node);
ast::PublicationStatement convert_publication(Converter& converter,
                                              const CreatePublicationStmt& node);
ast::PublicationStatement convert_publication(Converter& converter,
                                              const AlterPublicationStmt& node);
// `node` is a CreateSubscriptionStmt, AlterSubscriptionStmt or DropSubscriptionStmt.
ast::SubscriptionStatement convert_subscription(const Node* node);

// Converts the statements of ast_schema_change.h.
class SchemaChangeConverter {
 public:
  explicit SchemaChangeConverter(Converter& converter) : converter_(converter) {}

  // Returns nothing for another kind of statement or object.
  std::optional<ast::SchemaChange> convert_change(const Node* node);

 private:
  ast::CreateViewStatement convert_view(const ViewStmt& node);
  ast::CreateTableAsStatement convert_table_as(const IntoClause& into, const Node* query);
  std::optional<ast::SchemaChange> convert_select_into(const SelectStmt& node);

  // convert_alter_table.cpp
  ast::AlterStatement convert_alter_table(const AlterTableStmt& node, ast::ObjectKind kind);
  void add_action(const AlterTableCmd& command, ast::AlterStatement& statement);
  void convert_operands(const AlterTableCmd& command, std::string_view table_name,
                        ast::AlterAction& action);

  // convert_policy.cpp
  ast::PolicyStatement convert_create_policy(const CreatePolicyStmt& node);
  // Also for the parts that CreatePolicyStmt shares with it.
  ast::PolicyStatement convert_alter_policy(const AlterPolicyStmt& node);

  // convert_routine.cpp
  ast::CreateRoutineStatement convert_create_routine(const CreateFunctionStmt& node);
  ast::CreateRoutineStatement convert_create_aggregate(const DefineStmt& node);
  ast::AlterRoutineStatement convert_alter_routine(const AlterFunctionStmt& node);

  // convert_trigger.cpp
  ast::CreateTriggerStatement convert_create_trigger(const CreateTrigStmt& node);

  // convert_type_definition.cpp
  ast::CreateDomainStatement convert_create_domain(const CreateDomainStmt& node);
  ast::AlterStatement convert_alter_domain(const AlterDomainStmt& node);
  ast::CreateCompositeStatement convert_create_composite(const CompositeTypeStmt& node);
  ast::ColumnDefinition convert_attribute(const ColumnDef& node, std::string_view type_name,
                                          ast::TableConstraints& constraints);

  Converter& converter_;
};

}  // namespace tessera::raw_tree
