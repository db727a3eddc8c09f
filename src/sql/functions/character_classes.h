#pragma once

#include <span>
#include <string>
#include <string_view>

// The members of PostgreSQL's character classes in the locale C.UTF-8 that RE2 has no name for.
namespace tessera {

struct SupplementaryClass {
  // It has the form of a Unicode class, and can occur within the brackets of a translated pattern.
  std::string_view name;
  // As the contents of a bracket expression.
  std::string_view members;
};

std::span<const SupplementaryClass> get_supplementary_classes();
// Replaces the names of those classes in `pattern` with their members.
std::string expand_supplementary_classes(const std::string& pattern);

}  // namespace tessera
