#pragma once

#include <memory>
#include <span>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

namespace tessera {

struct RoutineMatch {
  size_t candidate_index = 0;
  // For each argument, the index of its parameter.
  std::vector<size_t> parameter_indexes;
};

// Selects among `candidates`, which are in the order of search_path. Throws 42883 or 42725.
RoutineMatch resolve_procedure(
    const ast::CallStatement& call, std::span<const DataType> argument_types,
    std::span<const std::shared_ptr<const RelationDescriptor>> candidates);

}  // namespace tessera
