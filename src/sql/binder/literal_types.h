#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <string_view>

#include "types/value_io.h"

namespace tessera {

// By position in the statement's text: the distinct types as which a string literal was parsed.
// BETWEEN and IN can use several. An integer that selects an output column has an empty list.
using LiteralTypes = absl::btree_map<int, absl::InlinedVector<TypeId, 2>>;

// Whether the input of `type` depends on the time zone, DateStyle or the transaction's time.
bool has_session_dependent_input(TypeId type);

// Returns a text that has, in any session and as each of `types`, the value that `text` has in
// `context`. Throws 0A000 if there is none.
std::string make_session_independent_literal(std::string_view text, std::span<const TypeId> types,
                                             const FormatContext& context);

}  // namespace tessera
