#pragma once

#include <span>
#include <string>
#include <string_view>

#include "types/data_type.h"

// The operator classes of the inverted indexes, including those of pg_trgm, btree_gin and
// btree_gist.
namespace tessera {

struct InvertedClass {
  std::string name;
  TypeId type;
  bool is_default = true;
  bool is_gist = false;
};

std::span<const InvertedClass> get_inverted_classes();
// Returns `name` unless it is empty, and else the default class of `type`, or an empty string.
std::string_view get_inverted_class_name(TypeId type, bool is_gist, std::string_view name);
// Throws 42704, 42804 or 0A000 unless the class `name`, or the default one if that is empty,
// accepts `type`. Clears `name` if it is the default.
void resolve_inverted_class(TypeId type, bool is_gist, std::string& name);

}  // namespace tessera
