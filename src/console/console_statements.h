#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tessera {

// Returns the SQL text of the statement that the console's page calls `name`. Its result is one
// value: a JSON array with an object for each row. The console runs no other SQL.
std::optional<std::string> find_console_statement(std::string_view name);

}  // namespace tessera
