#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "types/text_search/text_query.h"
#include "types/text_search/text_vector.h"

namespace tessera {

using PositionNumbers = absl::InlinedVector<int, 8>;

// Returns whether a text has the kLexeme `operand`. If so, and unless `positions` is null, it also
// stores the ascending positions there, or none if the text lacks some of them.
using OperandLookup = absl::FunctionRef<bool(const TextQuery& operand, PositionNumbers* positions)>;

// A phrase does not match where it needs unknown positions.
bool match_text_query(const TextQuery& query, OperandLookup find_operand);
bool match_text_vector(const TextVectorView& vector, const TextQuery& query);

}  // namespace tessera
