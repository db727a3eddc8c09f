#pragma once

#include <initializer_list>
#include <span>

#include "types/array.h"

namespace tessera {

inline Value make_record(std::initializer_list<Value> fields) { return make_array(fields); }

// Returns an array with one more dimension. Throws 2202E unless all `arrays` have the same shape.
Value stack_arrays(std::span<const Value> arrays);

}  // namespace tessera
