#include "sql/parser/parser.h"
#include "sql/procedural/parser.h"

namespace tessera::procedural {

Routine parse_sql_routine(std::string_view body, const Signature& signature,
                          const std::shared_ptr<const RelationDescriptor>& owner) {
  Routine routine{.scope_entries = {{.kind = ScopeEntry::Kind::kBlock, .name = signature.name}},
                  .variable_conflict = VariableConflict::kUseColumn,
                  .is_sql = true};
  ScopeIndex scope = 0;
  size_t input_count = 0;
  for (const Signature::Parameter& parameter : signature.parameters) {
    const auto variable = static_cast<VariableIndex>(routine.variables.size());
    routine.variables.push_back({.name = parameter.name,
                                 .origin = Variable::Origin::kParameter,
                                 .type_class = parameter.type_class});
    if (!parameter.is_input) continue;
    for (const std::string& name : {parameter.name, fmt::format("${}", ++input_count)})
      routine.scope_entries.push_back({.name = name, .variable = variable, .predecessor = scope++});
  }
  routine.found_variable = routine.variables.size();
  routine.variables.push_back({.origin = Variable::Origin::kFound});
  Block block;
  const std::vector<ast::Statement> statements = parse_statements(body);
  for (const ast::Statement& statement : statements) {
    const EmbeddedSql sql{
        std::string(body.substr(statement.source_offset, statement.source_length)),
        /*is_expression=*/false, scope, static_cast<int>(statement.source_offset + 1), owner};
    const bool is_result =
        &statement == &statements.back() && signature.result != Signature::Result::kVoid;
    block.body.push_back({is_result ? Statement::Node(ReturnQuery{sql})
                                    : SqlCommand{.kind = SqlCommand::Kind::kPerform, .sql = sql},
                          /*line_number=*/static_cast<int>(block.body.size() + 1)});
  }
  routine.body.node = std::move(block);
  return routine;
}

}  // namespace tessera::procedural
