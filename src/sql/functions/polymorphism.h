#pragma once

#include "types/data_type.h"

namespace tessera {

// Whether a parameter of this type takes its actual type from the arguments of a call.
bool is_polymorphic_type(TypeId id);

// The actual types of the polymorphic parameters of one call.
class PolymorphicTypes {
 public:
  // Returns false if `argument` does not fit `parameter` or contradicts an earlier argument.
  bool add_argument(TypeId argument, TypeId parameter);
  // Returns the actual type for a parameter or result. Throws 42804 if no argument determines it.
  [[nodiscard]] TypeId resolve_type(TypeId declared_type) const;

 private:
  TypeId element_ = TypeId::kUnknown;
  // Set by an anyarray argument, because int2vector is not the array type of its elements.
  TypeId array_ = TypeId::kUnknown;
  TypeId compatible_ = TypeId::kUnknown;
  TypeId record_ = TypeId::kUnknown;
};

}  // namespace tessera
