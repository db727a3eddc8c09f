#pragma once

#include <variant>

#include "sql/parser/ast.h"

// The syntax tree of the statements that change or remove objects, and of views, schemas and
// databases. Only their parser and their execution include it.
namespace tessera::ast {

enum class ObjectKind : uint8_t {
  kTable,
  kSequence,
  kView,
  kIndex,
  kType,
  kSchema,
  kDatabase,
  kPublication,
  kDomain,
  kProcedure,
  kRoutine,
  kFunction,
  kAggregate,
  kMaterializedView,
  kSubscription,
};

// Selects one of the routines that share a name.
struct RoutineSelector {
  // Absent without parentheses. The parameters that are marked OUT are omitted.
  std::optional<std::vector<TypeName>> parameter_types;
  // False if no parameter has a mode, so that `parameter_types` can include OUT parameters.
  bool has_modes = false;
  // If not 0, it replaces the name and the types.
  uint32_t oid = 0;
};

// A schema or a database has only `name.name`.
struct ObjectName {
  ObjectKind kind = ObjectKind::kTable;
  TableName name;
  bool if_exists = false;
  // Set for the kinds of routines.
  std::shared_ptr<const RoutineSelector> routine{};
};

struct DropStatement {
  // All have the same kind.
  std::vector<ObjectName> objects;
  // For a database, FORCE.
  bool is_cascading = false;
};

struct AlterAction {
  // In the order of execution within a statement.
  enum class Kind : uint8_t {
    kDropConstraint,
    kDropColumn,
    kDropDefault,
    kDropNotNull,
    kDropExpression,
    kDropIdentity,
    kAlterType,
    kAddColumn,
    kSetNotNull,
    kSetDefault,
    kAddIdentity,
    kAddConstraint,
    kSetIdentity,
    kSetColumnOptions,
    kResetColumnOptions,
    // SET STATISTICS and SET STORAGE, which have no effect.
    kTuneColumn,
    kValidateConstraint,
    kAlterConstraint,
    kSetOptions,
    kResetOptions,
    kSetLogged,
    kSetUnlogged,
    kSetReplicaIdentity,
    // ENABLE or DISABLE TRIGGER. `name` is empty for USER, and for ALL with `is_cascading`.
    kSetTriggerMode,
    kEnableRowSecurity,
    kForceRowSecurity,
    kSetOwner,
    // Each of these two is the only action of its statement.
    kAttachPartition,
    kDetachPartition,
  };
  Kind kind = Kind::kAddColumn;
  // A column, a constraint, or a role, which is empty for CURRENT_USER.
  std::string name;
  // IF EXISTS or IF NOT EXISTS.
  bool is_optional = false;
  bool is_cascading = false;
  // For a new column, type, default or identity. The `default_value` of kAlterType is USING.
  ColumnDefinition column;
  TableConstraints constraints;
  std::vector<Option> options;
  // As in pg_class.relreplident. `name` is then that of an index, or empty.
  char replica_identity = 0;
  // For kAlterConstraint.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  // For kSetTriggerMode, as in pg_trigger.tgenabled.
  char firing_mode = 'O';
  // For DISABLE and NO FORCE ROW LEVEL SECURITY.
  bool is_negated = false;
  std::optional<PartitionLink> partition{};
  // ALTER TABLE ONLY.
  bool is_only = false;
};

// ALTER TABLE and its like with a list of actions, or OWNER TO of any object.
struct AlterStatement {
  ObjectName object;
  std::vector<AlterAction> actions;
};

// RENAME or SET SCHEMA.
struct RenameStatement {
  enum class Part : uint8_t { kName, kSchema, kColumn, kConstraint, kTrigger };
  ObjectName object;
  Part part = Part::kName;
  // For a column or a constraint.
  std::string old_name;
  std::string new_name;
};

struct AlterSequenceStatement {
  ObjectName object;
  std::vector<Option> options;
};

struct CommentStatement {
  ObjectName object;
  // At most one is not empty.
  std::string column_name;
  std::string constraint_name;
  // Empty to remove the comment.
  std::string text;
  std::string trigger_name{};
  std::string policy_name{};
};

// SECURITY LABEL, with which pg_dump saves the properties that PostgreSQL does not have.
struct LabelStatement {
  enum class Property : uint8_t {
    kReferenceTable,
    kDistributionColumn,
    kEscrowColumn,
    kSpeculativeTable,
    kExpiryColumn
  };
  ObjectName object;
  std::string column_name;
  Property property = Property::kReferenceTable;
  // For kExpiryColumn: the interval that follows the label.
  std::string age{};
};
inline constexpr std::string_view kLabelProvider = "tessera";
// Indexed by Property.
inline constexpr std::string_view kLabels[] = {"reference", "distribution", "escrow",
                                               "speculative_increments", "expires after "};

struct AccessChange;

// See ast_access_control.h.
struct AccessChangeStatement {
  std::shared_ptr<const AccessChange> change;
};

struct CreateSchemaStatement {
  // Empty for AUTHORIZATION without a name.
  std::string name;
  // Empty for the current user.
  std::string owner;
  bool if_not_exists = false;
};

struct CreateDatabaseStatement {
  std::string name;
  std::vector<Option> options;
};

struct CreateViewStatement {
  TableName view;
  std::vector<std::string> column_names;
  bool is_replacing = false;
  bool is_temporary = false;
  std::vector<Option> options;
  std::shared_ptr<const Statement> query;
};

// CREATE TABLE AS or SELECT INTO.
struct CreateTableAsStatement {
  // Its columns have only names, and can be fewer than those of `query`.
  CreateTableStatement definition;
  std::shared_ptr<const Statement> query;
  bool has_data = true;
};

struct CreateMaterializedViewStatement {
  CreateTableAsStatement table;
};

struct RefreshStatement {
  TableName name;
  bool is_concurrent = false;
  bool has_data = true;
};

struct CreateEnumStatement {
  TableName name;
  std::vector<std::string> labels;
};

struct CreateDomainStatement {
  TableName name;
  // The base type, the collation, NOT NULL and the default.
  ColumnDefinition value;
  std::vector<CheckConstraint> checks;
};

struct CreateCompositeStatement {
  TableName name;
  std::vector<ColumnDefinition> attributes;
};

struct RoutineParameter {
  // Can be empty.
  std::string name;
  TypeName type;
  // As in pg_proc.proargmodes.
  char mode = 'i';
  std::optional<Expression> default_value;
};

// The clauses that both CREATE FUNCTION and ALTER FUNCTION have.
struct RoutineAttributes {
  // As in pg_proc.provolatile and proparallel.
  std::optional<char> volatility;
  std::optional<char> parallel_safety;
  std::optional<bool> is_strict;
  std::optional<bool> is_security_definer;
  std::optional<bool> is_leakproof;
  std::optional<float> cost;
  std::optional<float> row_estimate;
  // FROM CURRENT is kSetValue without values.
  std::vector<SetStatement> settings;
};

struct AggregateDefinition {
  TypeName state_type;
  TableName transition_function;
  // Its name can be empty.
  TableName final_function;
};

struct CreateRoutineStatement {
  TableName name;
  bool is_procedure = false;
  bool is_replacing = false;
  std::vector<RoutineParameter> parameters;
  std::optional<TypeName> result_type;
  bool returns_set = false;
  RoutineAttributes attributes;
  // Otherwise the language is PL/pgSQL.
  bool is_sql = false;
  // Both as in RoutineDefinition.
  enum class BodyForm : uint8_t { kString, kReturn, kAtomic };
  BodyForm body_form = BodyForm::kString;
  std::string body;
  // Set for CREATE AGGREGATE.
  std::optional<AggregateDefinition> aggregate{};
};

struct AlterRoutineStatement {
  ObjectName object;
  RoutineAttributes attributes;
};

struct CreateTriggerStatement {
  std::string name;
  ObjectName table;
  ObjectName function;
  // As in pg_trigger.tgtype.
  uint8_t type = 0;
  std::vector<std::string> arguments;
  std::vector<std::string> columns;
  std::optional<Expression> condition;
  std::string old_table_name;
  std::string new_table_name;
  bool is_replacing = false;
  bool is_constraint = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
};

struct DropTriggerStatement {
  std::string name;
  // Its `if_exists` applies to the trigger too.
  ObjectName table;
};

struct PolicyStatement {
  enum class Action : uint8_t { kCreate, kAlter, kRename, kDrop };
  Action action = Action::kCreate;
  std::string name;
  // Its `if_exists` applies to the policy too.
  ObjectName table;
  std::string new_name{};
  // As in pg_policy.polcmd.
  char command = '*';
  bool is_permissive = true;
  // Empty if ALTER POLICY keeps them.
  std::vector<std::string> roles{};
  std::optional<Expression> using_condition{};
  std::optional<Expression> check_condition{};
  // The names in the conditions.
  std::vector<TableName> referenced_tables{};
};

// ADD VALUE, or RENAME VALUE if `old_label` is set.
struct AlterEnumStatement {
  ObjectName object;
  std::string label;
  std::optional<std::string> old_label;
  // The label of BEFORE or AFTER.
  std::optional<std::string> neighbor;
  bool is_after = false;
  bool if_not_exists = false;
};

// CREATE EXTENSION, DROP EXTENSION or COMMENT ON EXTENSION.
struct ExtensionStatement {
  enum class Action : uint8_t { kCreate, kDrop, kComment };
  Action action = Action::kCreate;
  std::vector<std::string> names;
  // IF EXISTS or IF NOT EXISTS.
  bool is_optional = false;
  bool is_cascading = false;
  // Empty for the current schema.
  std::string schema;
  // Empty to remove the comment.
  std::string comment;
};

// CREATE, ALTER or DROP TEXT SEARCH CONFIGURATION.
struct SearchConfigurationStatement {
  enum class Action : uint8_t {
    kCreate,
    kDrop,
    kAddMapping,
    kAlterMapping,
    kDropMapping,
    kSetOwner
  };
  Action action = Action::kCreate;
  // Only kDrop can have several.
  std::vector<TableName> names;
  bool if_exists = false;
  // That of COPY. Its name is empty for PARSER.
  TableName source;
  std::vector<std::string> token_types;
  std::vector<std::string> dictionaries;
  std::string owner;
};

struct PublishedTable {
  [[nodiscard]] bool has_subset() const { return !columns.empty() || row_filter; }

  TableName name;
  std::vector<std::string> columns;
  std::optional<Expression> row_filter;
};

// CREATE PUBLICATION, or ALTER PUBLICATION with tables or options.
struct PublicationStatement {
  enum class Action : uint8_t { kCreate, kAddTables, kDropTables, kSet };

  [[nodiscard]] ObjectName get_object() const { return {ObjectKind::kPublication, {.name = name}}; }

  Action action = Action::kCreate;
  std::string name;
  std::vector<PublishedTable> tables;
  std::vector<Option> options;
  bool has_all_tables = false;
};

// CREATE, ALTER or DROP SUBSCRIPTION, except for RENAME and OWNER TO.
struct SubscriptionStatement {
  // The first eight have the order of PostgreSQL's AlterSubscriptionType.
  enum class Action : uint8_t {
    kSetOptions,
    kSetConnection,
    kSetPublications,
    kAddPublications,
    kDropPublications,
    kRefresh,
    kSetEnabled,
    kSkip,
    kCreate,
    kDrop,
  };

  Action action = Action::kCreate;
  ObjectName object;
  std::string connection_string{};
  std::vector<std::string> publications{};
  std::vector<Option> options{};
};

struct SchemaChange {
  std::variant<DropStatement, CreateTriggerStatement, DropTriggerStatement, AlterStatement,
               RenameStatement, AlterSequenceStatement, CommentStatement, AccessChangeStatement,
               CreateSchemaStatement, CreateDatabaseStatement, CreateViewStatement,
               CreateEnumStatement, AlterEnumStatement, CreateDomainStatement,
               CreateCompositeStatement, CreateTableAsStatement, CreateMaterializedViewStatement,
               RefreshStatement, ExtensionStatement, SearchConfigurationStatement,
               PublicationStatement, LabelStatement, CreateRoutineStatement, AlterRoutineStatement,
               PolicyStatement, SubscriptionStatement>
      node;
};

}  // namespace tessera::ast
