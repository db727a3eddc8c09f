#pragma once

#include <string>
#include <vector>

#include "common/pool_charge.h"
#include "sql/parser/ast.h"

namespace tessera {

// An SQL text with its syntax trees.
struct ParsedText {
  std::string text;
  std::vector<ast::Statement> statements;
  RetainedMemory memory{};
};

}  // namespace tessera
