#pragma once

#include <span>

#include "sql/plan/plan.h"

namespace tessera {

// Returns a condition without side effects that predicts whether `assignments` change a key of a
// row, or null if they assign no key column. The result of a volatile call counts as a new value.
ExpressionPtr make_key_change_condition(const RelationDescriptor& relation,
                                        std::span<const Assignment> assignments);

}  // namespace tessera
