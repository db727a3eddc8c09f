#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "sql/plan/expression.h"

namespace tessera {

struct EvaluationContext;

// Evaluates a long list of constants and parameters by binary search. The list is a kInList, or a
// kOr such as (a = 1 AND b = 2) OR (a = 3 AND b = 4), which is how (a, b) IN (...) is bound.
class MembershipIndex {
 public:
  static constexpr size_t kMinElementCount = 32;

  // Reads the parameters of `context`.
  MembershipIndex(const Expression& list, EvaluationContext& context);

  // The expressions that each element is compared with. Empty if the list has another form.
  [[nodiscard]] const ExpressionList& get_operands() const { return operands_; }
  // Returns the value of the list, given those of get_operands.
  Value test_membership(std::span<const Value> operand_values);

 private:
  // Bit k stands for field k of an element.
  using FieldMask = uint32_t;

  // The elements that have NULL in the same fields.
  struct ElementGroup {
    std::vector<Row> elements;
    // The indexes of `elements`, sorted without the fields of the mask.
    std::map<FieldMask, std::vector<uint32_t>> sorted_indexes;
  };

  static bool has_match(ElementGroup& group, std::span<const Value> operand_values,
                        FieldMask ignored_fields);

  ExpressionList operands_;
  std::map<FieldMask, ElementGroup> groups_;
};

}  // namespace tessera
