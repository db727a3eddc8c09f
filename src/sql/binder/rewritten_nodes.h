#pragma once

#include <map>
#include <string>

#include "sql/parser/ast_query.h"

namespace tessera {

// The nodes of one text that the binder has replaced with their usual notation: `row.function` with
// a call, and `type(value)` with a cast. Stored text has the replacements. A copy of a node has the
// replacement of the original.
class RewrittenNodes {
 public:
  // The result is valid until its removal, also after a move of this object.
  const ast::Expression& add_replacement(const ast::Expression& node, ast::Expression replacement);
  void remove_replacement(const ast::Expression& node);
  [[nodiscard]] const ast::Expression* find_replacement(const ast::Expression& node) const;
  // Returns a negative position that no other node has.
  int allocate_position() { return --last_position_; }

 private:
  // By the position and the text of the node.
  std::map<int, std::map<std::string, ast::Expression>> replacements_;
  int last_position_ = 0;
};

}  // namespace tessera
