#include "sql/binder/rewritten_nodes.h"

#include "sql/parser/parser.h"

namespace tessera {

const ast::Expression& RewrittenNodes::add_replacement(const ast::Expression& node,
                                                       ast::Expression replacement) {
  return replacements_[node.position]
      .try_emplace(format_expression(node), std::move(replacement))
      .first->second;
}

void RewrittenNodes::remove_replacement(const ast::Expression& node) {
  replacements_[node.position].erase(format_expression(node));
}

const ast::Expression* RewrittenNodes::find_replacement(const ast::Expression& node) const {
  const auto candidates = replacements_.find(node.position);
  if (candidates == replacements_.end()) return nullptr;
  const auto entry = candidates->second.find(format_expression(node));
  return entry == candidates->second.end() ? nullptr : &entry->second;
}

}  // namespace tessera
