#include "sql/procedural/parser.h"

#include "sql/parser/parser.h"
#include "sql/procedural/routine_parser.h"

namespace tessera::procedural {

Routine RoutineParser::parse_body() && {
  try {
    declare_implicit_variables();
    while (tokens_.accept_token("#")) parse_directive();
    routine_.body = parse_block(parse_start_label());
    tokens_.accept_token(";");
    if (tokens_.peek_token().kind != Token::Kind::kEnd) tokens_.throw_syntax_error();
  } catch (SqlError& error) {
    error.context = fmt::format(R"(compilation of PL/pgSQL function "{}" near line {})",
                                signature_.name, tokens_.get_line_number(tokens_.peek_token()));
    throw;
  }
  return std::move(routine_);
}

void RoutineParser::parse_directive() {
  static constexpr std::pair<std::string_view, VariableConflict> kConflictRules[] = {
      {"error", VariableConflict::kError},
      {"use_variable", VariableConflict::kUseVariable},
      {"use_column", VariableConflict::kUseColumn}};
  if (tokens_.accept_token("variable_conflict")) {
    routine_.variable_conflict = tokens_.accept_keyword(kConflictRules);
    if (!routine_.variable_conflict) tokens_.throw_syntax_error();
  } else if (tokens_.accept_token("print_strict_params")) {
    const std::string& value = tokens_.expect_identifier().names[0];
    if (value != "on" && value != "off")
      throw SqlError(SqlState::kInternalError, "unrecognized print_strict_params option {}", value);
    routine_.print_strict_params = value == "on";
  } else {
    // In PostgreSQL, this directive only prints the tree on the server's standard output.
    tokens_.expect_token("option");
    tokens_.expect_token("dump");
  }
}

void RoutineParser::declare_implicit_variables() {
  using Origin = Variable::Origin;
  add_scope_entry({.kind = ScopeEntry::Kind::kBlock, .name = signature_.name});
  for (const Signature::Parameter& parameter : signature_.parameters) {
    if (resolve_variable(routine_, get_scope(), std::span(&parameter.name, 1))) {
      throw SqlError(SqlState::kInvalidFunctionDefinition,
                     R"(parameter name "{}" used more than once)", parameter.name);
    }
    const std::string number = fmt::format("${}", routine_.variables.size() + 1);
    const VariableIndex variable =
        declare_variable({.name = parameter.name.empty() ? number : parameter.name,
                          .origin = Origin::kParameter,
                          .type_class = parameter.type_class});
    if (!parameter.name.empty()) add_scope_entry({.name = number, .variable = variable});
  }
  if (signature_.has_polymorphic_result)
    declare_variable({.name = "$0", .origin = Origin::kResult});
  const auto declare_trigger_variables = [&](Spellings names, const char* type_name) {
    for (const std::string_view name : names)
      declare_builtin_variable(std::string(name), Origin::kTrigger, type_name);
  };
  if (signature_.kind == Signature::Kind::kTrigger) {
    declare_trigger_variables({"new", "old"}, "record");
    declare_trigger_variables({"tg_name", "tg_relname", "tg_table_name", "tg_table_schema"},
                              "name");
    declare_trigger_variables({"tg_when", "tg_level", "tg_op"}, "text");
    declare_trigger_variables({"tg_relid"}, "oid");
    declare_trigger_variables({"tg_nargs"}, "integer");
    declare_trigger_variables({"tg_argv"}, "text[]");
  } else if (signature_.kind == Signature::Kind::kEventTrigger) {
    declare_trigger_variables({"tg_event", "tg_tag"}, "text");
  }
  routine_.found_variable = declare_builtin_variable("found", Origin::kFound, "boolean");
}

Routine parse_routine(std::string_view body, const Signature& signature,
                      const TypeClassifier& classify_type) {
  return RoutineParser(body, signature, classify_type).parse_body();
}

ast::Statement parse_embedded_sql(const EmbeddedSql& sql, const VariableResolver& resolver) {
  if (sql.is_expression) return parse_procedural_expression(sql.text, resolver);
  std::vector<ast::Statement> statements = parse_statements(sql.text, resolver);
  if (statements.size() != 1)
    throw SqlError(SqlState::kSyntaxError, R"("{}" is not one statement)", sql.text);
  statements[0].owner = sql.owner;
  // The owner has its types, so the caller needs no privilege on their schemas.
  if (sql.owner) {
    std::erase_if(statements[0].referenced_tables,
                  [](const ast::TableName& name) { return name.is_type || name.is_field; });
  }
  return std::move(statements[0]);
}

}  // namespace tessera::procedural
