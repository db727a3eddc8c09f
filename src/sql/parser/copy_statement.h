#pragma once

#include <algorithm>

#include "sql/parser/ast.h"

namespace tessera {

// Whether the column list of `copy` can name generated columns, whose stored values it then copies.
inline bool includes_generated_columns(const ast::CopyStatement& copy) {
  return std::ranges::count(copy.options, "include_generated", &ast::Option::name) > 0;
}

}  // namespace tessera
