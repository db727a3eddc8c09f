#include "coordinator/commands/ddl/sql_bodies.h"

#include "catalog/routines.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/migration/legacy_queries.h"
#include "coordinator/routines/procedural/session_interpreter.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/body_binder.h"
#include "sql/functions/polymorphism.h"

namespace tessera {
namespace {

void validate_result_columns(const RelationDescriptor& routine,
                             std::span<const ResultColumn> columns) {
  DataType type = get_result_type(routine);
  if (std::vector<RecordField> outputs = list_output_fields(routine);
      type.id == TypeId::kRecord && !outputs.empty())
    type = intern_record_type(std::move(outputs));
  if (type.id != TypeId::kVoid && type.id != TypeId::kRecord)
    procedural::match_result_columns(columns, type, routine.get_routine());
}

Task<> validate_string_body(SessionContext& session, const RelationDescriptor& entry,
                            std::span<const DataType> parameter_types) {
  const auto routine = co_await procedural::compile_stored_routine(session, entry);
  procedural::SessionInterpreter interpreter(
      session, *routine,
      {.signature = {.definition = &entry.get_routine(), .parameter_types = parameter_types}});
  co_await interpreter.prepare_call({});
  std::shared_ptr<const CompiledStatement> query;
  for (const auto& [node, number] : std::get<procedural::Block>(routine->syntax.body.node).body) {
    const auto* command = std::get_if<procedural::SqlCommand>(&node);
    const auto& sql =
        command != nullptr
            ? command->sql
            : std::get<procedural::EmbeddedSql>(std::get<procedural::ReturnQuery>(node).query);
    query = (co_await interpreter.get_sql_runner().create_portal(sql)).statement->compiled;
  }
  validate_result_columns(entry, query ? query->result_columns : std::span<const ResultColumn>());
}

Task<DescriptorPtr> bind_unquoted_body(SessionContext& session, DescriptorPtr entry) {
  std::vector<ast::Statement> statements;
  co_await run_session_computation(session, [&] { statements = parse_body_statements(*entry); });
  std::vector<ast::TableName> names;
  for (const ast::Statement& statement : statements) {
    co_await authorize_qualified_names(session, statement);
    std::ranges::copy(statement.referenced_tables, std::back_inserter(names));
  }
  co_await lock_query_objects(session, names);
  const std::vector<DescriptorPtr> tables =
      co_await session.catalog.find_tables(names, SessionCatalog::Source::kCatalog);
  RelationDescriptor bound = *entry;
  // As in PostgreSQL, a dump loads although the result's row type has gained a column.
  const bool checks_result = session.settings.get_setting("check_function_bodies") != "off";
  const std::optional<std::string> dump_release = find_dump_release(session.settings);
  const auto bind_body = [&](BindingContext context) {
    // A trigger can create a routine.
    context.transition_tables = {};
    if (dump_release) convert_dumped_body(context, *dump_release, bound);
    const std::vector<ResultColumn> columns = bind_routine_body(context, bound);
    if (checks_result) validate_result_columns(*entry, columns);
  };
  co_await run_unauthorized_binding(session, bind_body, tables);
  co_await resolve_relation_placeholders(session, bound);
  co_return co_await session.catalog.replace_entry(*entry, std::move(bound));
}

}  // namespace

Task<DescriptorPtr> define_sql_body(SessionContext& session, DescriptorPtr entry) {
  std::vector<DataType> types;
  for (const ColumnDescriptor& parameter : get_parameters(*entry)) types.push_back(parameter.type);
  const bool is_polymorphic = std::ranges::any_of(types, is_polymorphic_type, &DataType::id);
  if (entry->get_routine().body_form == RoutineDefinition::BodyForm::kString) {
    if (!is_polymorphic) co_await validate_string_body(session, *entry, types);
    co_return entry;
  }
  if (is_polymorphic) {
    throw SqlError(SqlState::kInvalidFunctionDefinition,
                   "SQL function with unquoted function body cannot have polymorphic arguments");
  }
  try {
    co_return co_await bind_unquoted_body(session, entry);
  } catch (SqlError& error) {
    // It is relative to one statement of the body.
    error.position = 0;
    throw;
  }
}

}  // namespace tessera
