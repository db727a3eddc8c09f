#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "sql/plan/plan.h"
#include "types/record_type_scope.h"

namespace tessera {

inline constexpr uint32_t kFragmentFormatVersion = 1;

// A fragment as a worker runs it. Parameters and subqueries are numbered without gaps.
struct FragmentProgram {
  PlanNodePtr root;
  uint32_t parameter_count = 0;
  uint32_t subquery_count = 0;
  std::optional<ProvisionalUpdate> provisional_update = std::nullopt;
  bool limits_commit_waits = false;
  RecordTypeReferences record_types{};
};

// Serializes the tree `root`, which reads or writes `relation`. Equal trees give equal programs.
Fragment encode_fragment(const PlanNode& root, std::shared_ptr<const RelationDescriptor> relation);

// Makes the worker call ShardAccess::limit_commit_waits for `fragment`.
void limit_commit_waits(Fragment& fragment);

// Throws 08P01 for a malformed program, another format version or an unknown function.
FragmentProgram decode_fragment(std::string_view program);

}  // namespace tessera
