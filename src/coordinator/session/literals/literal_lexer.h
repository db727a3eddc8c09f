#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tessera {

// A statement in which parameters have replaced literals.
struct StatementShape {
  std::string text;
  // For each parameter: the OID of its literal's type, or 0 for a string.
  std::vector<uint32_t> type_oids;
  // For each parameter: the text of its value.
  std::vector<std::string> literals;
  // For each parameter: the position of its literal, as in ast::Expression.
  std::vector<int> positions;
};

// Replaces the numbers and strings in the WHERE, ON, SET, VALUES and OFFSET clauses of one SELECT,
// INSERT, UPDATE or DELETE. Elsewhere a literal can be more than a value: a column's position, or
// part of an expression that must match another. Returns false for any other text, for quoting
// that it does not know, and if it replaces nothing. `shape.text` can be invalid SQL.
bool extract_literals(std::string_view text, StatementShape& shape);

}  // namespace tessera
