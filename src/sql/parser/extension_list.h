#pragma once

#include <span>
#include <string_view>

namespace tessera {

// One of PostgreSQL's extensions that CREATE EXTENSION accepts. Its objects are built in.
struct Extension {
  std::string_view name;
  std::string_view version;
  // Separated by spaces. It also lists those that are not implemented.
  std::string_view function_names{};
  // The same for functions, operators and operator classes that it adds for its type.
  std::string_view overloaded_names{};
  // Its operators on text, and its operator classes.
  std::string_view text_operators{};
  std::string_view operator_classes{};
};

std::span<const Extension> get_extensions();
// Returns null if there is none.
const Extension* find_extension(std::string_view name);
// Returns null unless PostgreSQL has the function `name` only in an extension.
const Extension* find_function_extension(std::string_view name);
// The same for the operator `symbol` with two operands of type text, and for a class of gin or
// gist.
const Extension* find_text_operator_extension(std::string_view symbol);
const Extension* find_operator_class_extension(std::string_view name);
bool is_extension_function(std::string_view name);
// Whether a statement can qualify the built-in object `name` with an extension's schema.
bool is_extension_object(std::string_view name);

}  // namespace tessera
