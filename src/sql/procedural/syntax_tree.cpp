#include "sql/procedural/syntax_tree.h"

namespace tessera::procedural {
namespace {

struct StatementDescriber {
  using Text = std::string_view;

  Text operator()(const Block& /*node*/) const { return "statement block"; }
  Text operator()(const Assignment& /*node*/) const { return "assignment"; }
  Text operator()(const If& /*node*/) const { return "IF"; }
  Text operator()(const Case& /*node*/) const { return "CASE"; }
  Text operator()(const Loop& node) const { return std::visit(*this, node.control); }
  Text operator()(const EndlessLoop& /*node*/) const { return "LOOP"; }
  Text operator()(const WhileLoop& /*node*/) const { return "WHILE"; }
  Text operator()(const IntegerLoop& /*node*/) const { return "FOR with integer loop variable"; }
  Text operator()(const QueryLoop& node) const {
    return std::holds_alternative<DynamicSql>(node.query) ? "FOR over EXECUTE statement"
                                                          : "FOR over SELECT rows";
  }
  Text operator()(const CursorLoop& /*node*/) const { return "FOR over cursor"; }
  Text operator()(const ArrayLoop& /*node*/) const { return "FOREACH over array"; }
  Text operator()(const Exit& node) const { return node.is_continue ? "CONTINUE" : "EXIT"; }
  Text operator()(const Return& node) const { return node.is_next ? "RETURN NEXT" : "RETURN"; }
  Text operator()(const ReturnQuery& /*node*/) const { return "RETURN QUERY"; }
  Text operator()(const Raise& /*node*/) const { return "RAISE"; }
  Text operator()(const Assert& /*node*/) const { return "ASSERT"; }
  Text operator()(const SqlCommand& node) const {
    static constexpr Text kDescriptions[] = {"SQL statement", "PERFORM", "CALL", "DO"};
    return kDescriptions[static_cast<size_t>(node.kind)];
  }
  Text operator()(const Execute& /*node*/) const { return "EXECUTE"; }
  Text operator()(const GetDiagnostics& node) const {
    return node.is_stacked ? "GET STACKED DIAGNOSTICS" : "GET DIAGNOSTICS";
  }
  Text operator()(const Open& /*node*/) const { return "OPEN"; }
  Text operator()(const Fetch& node) const { return node.targets.empty() ? "MOVE" : "FETCH"; }
  Text operator()(const Close& /*node*/) const { return "CLOSE"; }
  Text operator()(const EndTransaction& node) const {
    return node.is_commit ? "COMMIT" : "ROLLBACK";
  }
};

}  // namespace

std::optional<ResolvedVariable> resolve_variable(const Routine& routine, ScopeIndex scope,
                                                 std::span<const std::string> names) {
  const auto matches_name = [&](const ScopeEntry& entry, size_t index) {
    if (index >= names.size() || entry.name != names[index]) return false;
    const TypeClass type_class = routine.variables[entry.variable].type_class;
    return index + 1 == names.size() || type_class == TypeClass::kRow ||
           type_class == TypeClass::kUnknown;
  };
  // The variable of the current level that matches if names[0] is the level's label.
  std::optional<ResolvedVariable> qualified_match;
  for (std::optional<ScopeIndex> index = scope; index;) {
    const ScopeEntry& entry = routine.scope_entries[*index];
    index = entry.predecessor;
    if (entry.kind == ScopeEntry::Kind::kVariable) {
      if (matches_name(entry, 0)) return ResolvedVariable{entry.variable, 1};
      if (!qualified_match && matches_name(entry, 1)) qualified_match = {entry.variable, 2};
    } else if (qualified_match && entry.name == names[0]) {
      return qualified_match;
    } else {
      qualified_match.reset();
    }
  }
  return std::nullopt;
}

std::string_view describe_statement(const Statement& statement) {
  return std::visit(StatementDescriber(), statement.node);
}

}  // namespace tessera::procedural
