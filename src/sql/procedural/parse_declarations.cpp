#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/procedural/routine_parser.h"
#include "types/data_type.h"

namespace tessera::procedural {

std::vector<VariableIndex> RoutineParser::parse_declarations() {
  std::vector<VariableIndex> variables;
  while (!tokens_.is_at("begin")) {
    if (tokens_.accept_token("declare")) continue;
    if (tokens_.is_at("<<")) {
      throw_syntax_error_at(tokens_.peek_token(),
                            "block label must be placed before DECLARE, not after");
    }
    const Token& name = expect_new_name();
    if (tokens_.accept_token("alias")) {
      parse_alias(name);
    } else if (tokens_.peek_token().is_one_of({"cursor", "scroll", "no"})) {
      variables.push_back(parse_cursor_declaration(name));
    } else {
      variables.push_back(parse_variable_declaration(name));
    }
    tokens_.expect_token(";");
  }
  return variables;
}

void RoutineParser::parse_alias(const Token& name) {
  tokens_.expect_token("for");
  const Token& original_name = tokens_.expect_name();
  const std::optional<VariableIndex> variable = find_whole_variable(original_name);
  if (!variable) {
    throw_at(original_name, SqlError(SqlState::kUndefinedObject, R"(variable "{}" does not exist)",
                                     join_names(original_name)));
  }
  add_scope_entry({.name = name.names[0], .variable = *variable});
}

VariableIndex RoutineParser::parse_variable_declaration(const Token& name) {
  Variable variable{.name = name.names[0], .line_number = tokens_.get_line_number(name)};
  variable.is_constant = tokens_.accept_token("constant");
  variable.type = parse_type();
  if (tokens_.accept_token("collate")) variable.collation = tokens_.expect_name().names;
  const Token& constraint = tokens_.peek_token();
  variable.is_not_null = tokens_.accept_token("not");
  if (variable.is_not_null) tokens_.expect_token("null");
  if (tokens_.accept_one_of({":=", "=", "default"})) {
    variable.default_value = read_expression({";"});
  } else if (variable.is_not_null && tokens_.is_at(";")) {
    throw_at(constraint,
             SqlError(SqlState::kNullValueNotAllowed,
                      R"(variable "{}" must have a default value, since it's declared NOT NULL)",
                      variable.name));
  }
  return declare_variable(std::move(variable));
}

TypeReference RoutineParser::parse_type() {
  using Kind = TypeReference::Kind;
  const Token& first = tokens_.peek_token();
  const int position = static_cast<int>(first.start) + 1;
  if (first.kind == Token::Kind::kName && tokens_.peek_token(1).spelling == "%") {
    tokens_.take_token();
    const std::optional<VariableIndex> variable = find_whole_variable(first);
    const std::string& attribute = tokens_.peek_token(1).spelling;
    TypeReference type{.names = first.names, .position = position};
    if (attribute == "rowtype" && first.names.size() <= 2) {
      type.kind = Kind::kRowType;
    } else if (attribute == "type" && variable) {
      type.kind = Kind::kVariableType;
      type.variable = *variable;
    } else if (attribute == "type" && first.names.size() >= 2) {
      type.kind = Kind::kColumnType;
    } else {
      tokens_.throw_syntax_error();
    }
    tokens_.expect_token("%");
    tokens_.take_token();
    return type;
  }
  const Spellings terminators = {";", "collate", "not", ":=", "=", "default", ",", ")"};
  if (first.is_one_of(terminators)) tokens_.throw_syntax_error("missing data type declaration");
  return {.kind = Kind::kName,
          .text = read_unchecked_sql(terminators, true).text,
          .position = position};
}

TypeClass RoutineParser::classify_type(const TypeReference& type) const {
  using Kind = TypeReference::Kind;
  if (type.kind == Kind::kRowType) return TypeClass::kRow;
  if (type.kind == Kind::kVariableType) return routine_.variables[type.variable].type_class;
  try {
    if (type.kind == Kind::kName) {
      const ast::TypeName name = parse_type_name(type.text);
      if (name.is_array) return TypeClass::kScalar;
      if (name.schema.empty()) {
        if (name.name == "record") return TypeClass::kRow;
        if (name.name == "refcursor") return TypeClass::kCursor;
        if (find_type_by_name(name.name)) return TypeClass::kScalar;
      }
    }
    return classify_type_ ? classify_type_(type) : TypeClass::kUnknown;
  } catch (SqlError& error) {
    error.position = type.position + std::max(error.position - 1, 0);
    throw;
  }
}

}  // namespace tessera::procedural
