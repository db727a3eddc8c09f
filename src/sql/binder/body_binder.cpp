#include "sql/binder/body_binder.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/routine_body.h"
#include "sql/binder/stored_query_writer.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"
#include "sql/procedural/parser.h"

namespace tessera {
namespace {

// Binds the stored text of `routine`.
BodyRecorder bind_stored_body(const BindingContext& context, const RelationDescriptor& routine) {
  ViewRecorder recorder;
  recorder.body.emplace();
  for (const ast::Statement& statement : parse_body_statements(routine)) {
    StatementState state(context, list_input_types(routine));
    state.view_recorder = &recorder;
    state.adds_presence_markers = true;
    bind_command(state, statement, nullptr);
  }
  return *recorder.body;
}

// Whether `routine` groups by the primary key of `table` and uses its other columns.
bool needs_primary_key(const BindingContext& context, const RelationDescriptor& routine,
                       const RelationDescriptor& table) {
  return fails_without_primary_key(
      context, routine, table,
      [&](const BindingContext& keyless_context) { bind_stored_body(keyless_context, routine); });
}

}  // namespace

std::vector<DataType> list_input_types(const RelationDescriptor& routine) {
  std::vector<DataType> types;
  for (size_t index = 0; index < get_parameters(routine).size(); ++index) {
    if (routine.get_routine().is_input(index)) types.push_back(routine.columns[index].type);
  }
  return types;
}

std::vector<ast::Statement> parse_body_statements(const RelationDescriptor& routine) {
  using namespace procedural;  // NOLINT(google-build-using-namespace)
  const Routine syntax = parse_routine_body(routine);
  std::vector<ast::Statement> statements;
  for (const auto& [node, line_number] : std::get<Block>(syntax.body.node).body) {
    const auto* command = std::get_if<SqlCommand>(&node);
    const EmbeddedSql& sql = command != nullptr
                                 ? command->sql
                                 : std::get<EmbeddedSql>(std::get<ReturnQuery>(node).query);
    const auto resolve_input =
        [&](std::span<const std::string> names) -> std::optional<VariableMatch> {
      const std::optional<ResolvedVariable> resolved = resolve_variable(syntax, sql.scope, names);
      if (!resolved) return std::nullopt;
      int number = 0;
      for (size_t index = 0; index <= resolved->variable; ++index)
        number += routine.get_routine().is_input(index) ? 1 : 0;
      return VariableMatch{number, resolved->name_count, VariableConflict::kUseColumn};
    };
    const ast::Statement& statement =
        statements.emplace_back(parse_embedded_sql(sql, resolve_input));
    if (const auto* rejected = std::get_if<ast::RejectedStatement>(&statement.node))
      throw rejected->error;
    if (!statement.is_plannable()) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a utility statement is not supported in an unquoted SQL function body");
    }
  }
  return statements;
}

std::vector<ResultColumn> bind_routine_body(const BindingContext& context,
                                            RelationDescriptor& routine) {
  const std::vector<ast::Statement> statements = parse_body_statements(routine);
  auto& definition = std::get<RoutineDefinition>(routine.definition);
  definition.has_bound_body = true;
  definition.body_oids.clear();
  ViewRecorder recorder;
  recorder.row_columns.emplace();
  std::vector<std::string> texts;
  std::vector<ResultColumn> columns;
  for (const ast::Statement& statement : statements) {
    // Each statement has its own positions.
    recorder.body.emplace();
    StatementState state(context, list_input_types(routine));
    state.view_recorder = &recorder;
    state.adds_presence_markers = true;
    columns = bind_command(state, statement, nullptr).result_columns;
    recorder.record_whole_row_uses();
    texts.push_back(write_stored_query(state, statement, routine));
  }
  definition.body = fmt::format("{}", fmt::join(texts, ";"));
  definition.sources = recorder.list_sources();
  // A construct that the formatter gets wrong must not become a routine that cannot be called.
  std::set<uint32_t> key_oids = bind_stored_body(context, routine).key_oids;
  for (const auto& [name, source] : recorder.sources) {
    if (needs_primary_key(context, routine, *source.relation))
      key_oids.insert(source.relation->primary_key_oid);
  }
  definition.key_oids.assign(key_oids.begin(), key_oids.end());
  return columns;
}

void validate_bound_body(const BindingContext& context, const RelationDescriptor& routine,
                         std::span<const std::string> changed_names) {
  if (bind_stored_body(context, routine).has_aliased_fields) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "its body has column aliases, or a whole row WITH ORDINALITY, for the result "
                   "of a function");
  }
  for (const std::string& name : changed_names) {
    if (routine.get_routine().body.find('.' + format_name(name)) != std::string::npos)
      throw SqlError(SqlState::kFeatureNotSupported, R"(its body has the name "{}")", name);
  }
}

}  // namespace tessera
