#include "coordinator/commands/ddl/domains.h"

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/binder.h"
#include "sql/binder/collation.h"
#include "sql/binder/domains.h"
#include "sql/binder/table_definition.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

using Kind = ast::AlterAction::Kind;

bool has_check(const DomainDefinition& domain, const std::string& name) {
  return std::ranges::count(domain.checks, name, &DomainCheck::name) > 0;
}

SqlError make_undefined_check_error(const DomainDefinition& domain, const std::string& name,
                                    SqlState sqlstate) {
  return {sqlstate, R"(constraint "{}" of domain "{}" does not exist)", name, domain.name};
}

std::vector<DomainCheck>::iterator get_check(DomainDefinition& domain, const std::string& name) {
  const auto check = std::ranges::find(domain.checks, name, &DomainCheck::name);
  if (check != domain.checks.end()) return check;
  throw make_undefined_check_error(domain, name, SqlState::kUndefinedObject);
}

void insert_check(DomainDefinition& domain, DomainCheck check) {
  if (has_check(domain, check.name)) {
    throw SqlError(SqlState::kDuplicateObject, R"(constraint "{}" for domain "{}" already exists)",
                   check.name, domain.name);
  }
  domain.checks.push_back(std::move(check));
  std::ranges::sort(domain.checks, {}, &DomainCheck::name);
}

// `table` is from make_domain_table.
void copy_references(const RelationDescriptor& table, DomainDefinition& domain) {
  domain.expression_types = list_used_types(table);
  domain.functions.clear();
  for (const ObjectReference& reference : table.references) {
    if (reference.encoded_routine.empty()) continue;
    domain.functions.emplace_back(
        reference.oid,
        encode_domain_function(decode_relation_descriptor(reference.encoded_routine)));
  }
}

// Returns the stored text of the condition.
Task<std::string> add_check(SessionContext& session, DomainDefinition& domain,
                            const ast::CheckConstraint& syntax) {
  RelationDescriptor table = make_domain_table(domain);
  table.check_constraints.clear();
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    bind_constraints({.checks = {syntax}}, context, table);
  });
  DomainCheck check{syntax.name, table.check_constraints[0].expression, 0, syntax.is_validated};
  check.oid = co_await session.catalog.allocate_oid();
  for (int number = 0; syntax.name.empty() && (number == 0 || has_check(domain, check.name));
       ++number)
    check.name = join_name(domain.name, "", number == 0 ? "check" : fmt::format("check{}", number));
  insert_check(domain, check);
  copy_references(table, domain);
  // The domain's copy of a function can lack the body that the check inlines.
  table.references = make_domain_table(domain).references;
  co_await run_unauthorized_binding(session, [&](BindingContext context) {
    // The statement's functions would replace the copies.
    context.tables = {};
    validate_stored_expressions(context, table);
  });
  co_return check.expression;
}

Task<> set_default(SessionContext& session, DomainDefinition& domain,
                   const std::optional<ast::Expression>& value) {
  domain.default_expression.clear();
  domain.default_relation_oids.clear();
  if (!value) co_return;
  RelationDescriptor table = make_domain_table(domain);
  table.columns[0].name = domain.name;
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    bind_column_default(*value, context, 0, table);
  });
  co_await resolve_relation_placeholders(session, table);
  domain.default_expression = table.columns[0].default_expression;
  copy_references(table, domain);
  for (const ObjectReference& reference : table.references) {
    if (reference.relation_oid != 0) domain.default_relation_oids.push_back(reference.relation_oid);
  }
}

TypeId intern_domain(DomainDefinition domain) {
  RelationDescriptor table = make_domain_table(domain);
  remove_unused_references(table);
  table.columns.clear();
  copy_references(table, domain);
  return intern_domain_type(std::move(domain));
}

// Throws if a value of `domain` in `table` violates the stored `condition`, or is NULL if that is
// empty.
Task<> validate_columns(SessionContext& session, DescriptorPtr table,
                        const DomainDefinition& domain, const std::string& condition) {
  const RelationDescriptor domain_table = make_domain_table(domain);
  const std::string violation =
      condition.empty()
          ? "value IS NOT DISTINCT FROM NULL"
          : fmt::format("({}) IS FALSE", expand_with_exact_calls(domain_table, condition));
  std::string collate_clause;
  if (const DataType type = domain_table.columns[0].type; is_collatable_type(type.id)) {
    const std::string name = get_collation_name(type.collation);
    collate_clause = fmt::format(R"( COLLATE "{}")", name.empty() ? "default" : name);
  }
  for (const ColumnDescriptor& column : table->columns) {
    if (!contains_type(column.type.get_declared_type(), domain.oid)) continue;
    TypeId ancestor = column.type.domain;
    while (is_domain_type(ancestor) && get_type_oid(ancestor) != domain.oid)
      ancestor = get_domain_definition(ancestor).base_type.domain;
    // PostgreSQL also refuses a domain within an array or a composite type.
    if (!is_domain_type(ancestor)) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"(cannot alter type "{}" because column "{}.{}" uses it)", domain.name,
                     table->name, column.name);
    }
    co_await lock_table_rows(session, *table, "validating the rows of");
    const std::string query =
        fmt::format("SELECT FROM (SELECT {}{} AS value FROM {}.{}) AS source WHERE {} LIMIT 1",
                    format_name(column.name), collate_clause, format_name(table->schema),
                    format_name(table->name), violation);
    std::vector<DescriptorPtr> entries = list_type_entries(domain_table);
    entries.push_back(table);
    // The binder finds the domain's functions among the references of this nameless table.
    entries.push_back(std::make_shared<RelationDescriptor>(
        RelationDescriptor{.references = domain_table.references}));
    const auto plan = co_await plan_definition_query(session, query, std::move(entries));
    if (!co_await session.transaction.run_plan(plan, {}, IsolationLevel::kReadCommitted)) continue;
    SqlError error(condition.empty() ? SqlState::kNotNullViolation : SqlState::kCheckViolation,
                   R"(column "{}" of table "{}" contains {})", column.name, table->name,
                   condition.empty() ? "null values" : "values that violate the new constraint");
    error.schema_name = table->schema;
    error.table_name = table->name;
    error.column_name = column.name;
    throw error;
  }
}

}  // namespace

std::string encode_domain_function(RelationDescriptor function) {
  // Any other type can come to contain the domain, whose definition would then contain itself.
  const auto uses_only_enums = [&] {
    return std::ranges::all_of(list_used_types(function), is_enum_type);
  };
  if (!uses_only_enums() && function.get_routine().has_bound_body) {
    // The body is only needed for inlining. Without the version, a change of its types changes no
    // domain, which could change them again.
    auto& definition = std::get<RoutineDefinition>(function.definition);
    definition.body.clear();
    definition.links.reset();
    function.version = 0;
    remove_unused_references(function);
  }
  const std::optional<RoutineLinks>& links = function.get_routine().links;
  const auto has_only_enums = [](const std::string& callee) {
    const RelationDescriptor entry = decode_relation_descriptor(callee);
    return entry.kind == RelationKind::kType
               ? is_enum_type(entry.get_defined_type())
               : std::ranges::all_of(list_used_types(entry), is_enum_type);
  };
  if (!uses_only_enums() ||
      (links && !std::ranges::all_of(links->encoded_callees, has_only_enums))) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "a function with a domain or a composite type is not supported in a domain");
  }
  return encode_relation_descriptor(function);
}

Task<> create_domain(SessionContext& session, const ast::CreateDomainStatement& statement) {
  RelationDescriptor entry = co_await prepare_type_entry(session, statement.name);
  DomainDefinition domain{make_type_identity(entry),
                          bind_column_type(statement.value, session.create_binding_context({})),
                          statement.value.is_not_null};
  if (statement.value.default_value) {
    co_await set_default(session, domain, statement.value.default_value);
  } else if (is_domain_type(domain.base_type.domain)) {
    const DomainDefinition& base = get_domain_definition(domain.base_type.domain);
    domain.default_expression = base.default_expression;
    domain.expression_types = base.expression_types;
    domain.default_relation_oids = base.default_relation_oids;
  }
  for (const ast::CheckConstraint& check : statement.checks)
    co_await add_check(session, domain, check);
  entry.definition = TypeEntry{intern_domain(std::move(domain))};
  co_await session.catalog.insert_entry(std::move(entry));
}

Task<> alter_domain(SessionContext& session, DescriptorPtr entry, const ast::AlterAction& action) {
  DomainDefinition domain = get_domain_definition(entry->get_defined_type());
  // The argument of validate_columns.
  std::optional<std::string> condition;
  switch (action.kind) {
    case Kind::kSetDefault:
      co_await set_default(session, domain, action.column.default_value);
      break;
    case Kind::kSetNotNull:
      if (!std::exchange(domain.is_not_null, true)) condition = "";
      break;
    case Kind::kDropNotNull:
      domain.is_not_null = false;
      break;
    case Kind::kAddConstraint:
      condition = co_await add_check(session, domain, action.constraints.checks[0]);
      if (!action.constraints.checks[0].is_validated) condition.reset();
      break;
    case Kind::kValidateConstraint:
      get_check(domain, action.name)->is_validated = true;
      condition = get_check(domain, action.name)->expression;
      break;
    case Kind::kDropConstraint:
      if (action.is_optional && !has_check(domain, action.name)) {
        co_return send_skip_notice(
            session,
            make_undefined_check_error(domain, action.name, SqlState::kSuccessfulCompletion));
      }
      domain.checks.erase(get_check(domain, action.name));
      break;
    default:
      co_return;
  }
  const std::vector<DescriptorPtr> tables =
      co_await replace_type(session, entry, *entry, intern_domain(domain));
  if (!condition) co_return;
  for (const DescriptorPtr& table : tables)
    co_await validate_columns(session, table, domain, *condition);
}

Task<> rename_domain_constraint(SessionContext& session, DescriptorPtr entry, std::string old_name,
                                std::string new_name) {
  DomainDefinition domain = get_domain_definition(entry->get_defined_type());
  DomainCheck check = *get_check(domain, old_name);
  check.name = std::move(new_name);
  insert_check(domain, std::move(check));
  domain.checks.erase(get_check(domain, old_name));
  co_await replace_type(session, entry, *entry, intern_domain(std::move(domain)));
}

}  // namespace tessera
