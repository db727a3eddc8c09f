#include <absl/strings/str_join.h>

#include "sql/procedural/routine_parser.h"

namespace tessera::procedural {

std::string join_names(const Token& name) { return absl::StrJoin(name.names, "."); }

ScopeIndex RoutineParser::add_scope_entry(ScopeEntry entry) {
  if (visible_entries_.size() == kMaxScopeSize) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "at most {} variables and labels can be visible at once", kMaxScopeSize);
  }
  if (!visible_entries_.empty()) entry.predecessor = get_scope();
  visible_entries_.push_back(static_cast<ScopeIndex>(routine_.scope_entries.size()));
  routine_.scope_entries.push_back(std::move(entry));
  return get_scope();
}

void RoutineParser::leave_level(ScopeIndex level) {
  while (get_scope() >= level) visible_entries_.pop_back();
}

VariableIndex RoutineParser::declare_variable(Variable variable) {
  const auto index = static_cast<VariableIndex>(routine_.variables.size());
  if (variable.type.kind != TypeReference::Kind::kImplicit)
    variable.type_class = classify_type(variable.type);
  add_scope_entry({.name = variable.name, .variable = index});
  routine_.variables.push_back(std::move(variable));
  return index;
}

VariableIndex RoutineParser::declare_builtin_variable(std::string name, Variable::Origin origin,
                                                      std::string type_name) {
  return declare_variable(
      {.name = std::move(name),
       .origin = origin,
       .type = {.kind = TypeReference::Kind::kName, .text = std::move(type_name)},
       .is_constant = origin == Variable::Origin::kError});
}

const Token& RoutineParser::expect_new_name() {
  const Token& name = tokens_.peek_token();
  for (auto index = visible_entries_.rbegin(); name.is_identifier(); ++index) {
    const ScopeEntry& entry = routine_.scope_entries[*index];
    if (entry.kind != ScopeEntry::Kind::kVariable) break;
    if (entry.name == name.names[0]) tokens_.throw_syntax_error("duplicate declaration");
  }
  return tokens_.expect_identifier();
}

std::optional<ResolvedVariable> RoutineParser::find_variable(const Token& name) const {
  return resolve_variable(routine_, get_scope(), name.names);
}

std::optional<VariableIndex> RoutineParser::find_whole_variable(const Token& name) const {
  const std::optional<ResolvedVariable> resolved = find_variable(name);
  if (!resolved || resolved->name_count != name.names.size()) return std::nullopt;
  return resolved->variable;
}

ResolvedVariable RoutineParser::get_variable(const Token& name) const {
  const std::optional<ResolvedVariable> resolved = find_variable(name);
  if (!resolved) throw_syntax_error_at(name, R"("{}" is not a known variable)", join_names(name));
  return *resolved;
}

ResolvedVariable RoutineParser::get_assignable_variable(const Token& name) const {
  const ResolvedVariable resolved = get_variable(name);
  if (const Variable& variable = routine_.variables[resolved.variable]; variable.is_constant) {
    throw_at(name, SqlError(SqlState::kErrorInAssignment, R"(variable "{}" is declared CONSTANT)",
                            variable.name));
  }
  return resolved;
}

Target RoutineParser::get_target(const Token& name) const {
  const auto [variable, name_count] = get_assignable_variable(name);
  if (name.names.size() == name_count) return {.variable = variable};
  if (name.names.size() > name_count + 1) {
    throw_at(name, SqlError(SqlState::kFeatureNotSupported,
                            R"(the nested field "{}" is only supported as the target of ":=")",
                            join_names(name)));
  }
  return {variable, name.names.back()};
}

bool RoutineParser::is_row_target(const Target& target) const {
  return target.field.empty() && routine_.variables[target.variable].type_class == TypeClass::kRow;
}

Target RoutineParser::get_scalar_target(const Token& name) const {
  Target target = get_target(name);
  if (is_row_target(target))
    throw_syntax_error_at(name, R"("{}" is not a scalar variable)", join_names(name));
  return target;
}

}  // namespace tessera::procedural
