#pragma once

#include <array>
#include <vector>

#include "types/data_type.h"

namespace tessera {

// As in PostgreSQL, a family of polymorphic types stands for a domain, or for an array of one, if
// that is the common type of its typed arguments. See PolymorphicTypes for the base types.
class PolymorphicDomains {
 public:
  // Ignores a `parameter` that is not polymorphic.
  void add_argument(DataType argument, TypeId parameter);
  // `resolved` is the actual type of `parameter` without a domain.
  [[nodiscard]] DataType apply_domain(TypeId resolved, TypeId parameter) const;

 private:
  // The types of the arguments, or of their elements, for anyelement and for anycompatible.
  std::array<std::vector<DataType>, 2> types_;
};

}  // namespace tessera
